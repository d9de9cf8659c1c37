package forwarder

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/egress"
)

// ParticipantStats explains one participant's quality.
type ParticipantStats struct {
	// DownlinkEstimate and UplinkEstimate are the node's beliefs about the capacities.
	DownlinkEstimate, UplinkEstimate bwe.Bitrate
	// The other figures of the links are measured. A count of 0 means that there is no measurement.
	DownlinkPacketCount, UplinkPacketCount int
	DownlinkLossRate, UplinkLossRate       float64
	// DownlinkThroughput and UplinkThroughput are the bitrates that have arrived.
	DownlinkThroughput, UplinkThroughput bwe.Bitrate
	RTTMillis                            int64
	// IsOffline means that nothing arrives from the client, and IsDownlinkOut that it sends but acknowledges nothing.
	IsOffline, IsDownlinkOut bool
	// IsUplinkLimited means that the node has turned off a camera layer that a tile needs, to fit UplinkEstimate.
	IsUplinkLimited bool
	// IsShedding means that the node sends this participant less video for lack of CPU.
	IsShedding bool
	Tiles      []egress.TileStats
}

// GetStats explains the participant's current quality.
func (p *Participant) GetStats() ParticipantStats {
	client, link, now := p.getClient(), p.receiver.GetLink(), p.engine.worker.Loop.Now()
	stats := ParticipantStats{
		DownlinkEstimate: link.Estimate, RTTMillis: link.Estimator.GetRTT().Milliseconds(),
		IsShedding: client.GetShedding().DroppedTemporalCount > 0, Tiles: p.receiver.ListTileStats(now),
		IsOffline: client.Presence.IsOffline, IsDownlinkOut: client.Presence.IsUnreachable && !client.Presence.IsOffline,
	}
	stats.UplinkEstimate, stats.IsUplinkLimited = p.uplink.GetEstimate(now)
	stats.DownlinkPacketCount, stats.DownlinkLossRate, stats.DownlinkThroughput = link.Meter.GetFigures(now)
	stats.UplinkPacketCount, stats.UplinkLossRate, stats.UplinkThroughput = p.uplink.GetMeter().GetFigures(now)
	return stats
}
