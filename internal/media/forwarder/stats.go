package forwarder

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/egress"
)

// ParticipantStats explains one participant's quality.
type ParticipantStats struct {
	DownlinkEstimate bwe.Bitrate
	DownlinkLossRate float64
	UplinkBitrate    bwe.Bitrate
	UplinkLossRate   float64
	RTTMillis        int64
	// IsShedding means that the node sends this participant less video for lack of CPU.
	IsShedding bool
	// IsUnreachable means that the link is out in either direction.
	IsUnreachable bool
	Tiles         []egress.TileStats
}

// GetStats explains the participant's current quality.
func (p *Participant) GetStats() ParticipantStats {
	return ParticipantStats{
		DownlinkEstimate: p.receiver.GetEstimate(),
		DownlinkLossRate: p.receiver.GetEstimator().GetLossRate(),
		UplinkBitrate:    p.uplink.GetEstimate(),
		UplinkLossRate:   p.uplink.GetLossRate(),
		IsShedding:       p.receiver.Shedding.DroppedTemporalCount > 0,
		IsUnreachable:    p.receiver.IsUnreachable,
		RTTMillis:        p.receiver.GetEstimator().GetRTT().Milliseconds(),
		Tiles:            p.receiver.GetTileStats(),
	}
}
