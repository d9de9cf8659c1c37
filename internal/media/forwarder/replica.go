package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/protocol"
)

// Replica is the forwarding state that a standby needs to continue a session.
type Replica struct {
	Uplinks []ingest.Stream
	// FallbackUplinks are apart from Uplinks, whose indexes a node of an earlier version uses unchecked.
	FallbackUplinks   []ingest.Stream
	Clocks            []ingest.ClockAnchor
	Tiles             []protocol.TileState
	Estimate          bwe.Bitrate
	TransportSequence uint16
	// LossRate is the downlink's background loss, as a fraction.
	LossRate float64
	// RTT is the round-trip time with empty queues, or 0 if unknown.
	RTT   time.Duration
	Stall egress.StallReplica
	// UplinkEstimate is 0 unless the node steers the sender's bitrate.
	UplinkEstimate bwe.Bitrate
	UplinkLossRate float64
	// Encodings is the last steering sent to the client.
	Encodings protocol.Encodings
	// IsDominantSpeaker orders the keyframe requests after a takeover.
	IsDominantSpeaker bool
	// IsOffline means that the client has stopped sending, and IsUnreachable that either direction of its link is
	// unusable.
	IsOffline, IsUnreachable bool
	// IsCameraSilent keeps the tiles of a camera that sends nothing paused through a takeover.
	IsCameraSilent bool
}

// GetReplica returns a copy of the state that a standby needs.
func (p *Participant) GetReplica() Replica {
	up, down := p.uplink.GetReplica(), p.receiver.GetReplica()
	replica := Replica{
		Clocks: up.Clocks, UplinkEstimate: up.Estimate, UplinkLossRate: up.LossRate, Encodings: up.Encodings,
		IsOffline: up.IsOffline, IsUnreachable: up.IsUnreachable, IsCameraSilent: up.IsCameraSilent,
		Tiles: down.Tiles, Estimate: down.Estimate, TransportSequence: down.TransportSequence,
		LossRate: down.LossRate, RTT: down.RTT, Stall: down.Stall,
		IsDominantSpeaker: p.room.egress.Dominant == p.config.MemberID,
	}
	for _, stream := range up.Streams {
		if stream.MediaIndex == ingest.FallbackMediaIndex {
			replica.FallbackUplinks = append(replica.FallbackUplinks, stream)
		} else {
			replica.Uplinks = append(replica.Uplinks, stream)
		}
	}
	return replica
}

// splitHalves returns two nil pointers for a nil Replica.
func (r *Replica) splitHalves() (*ingest.Replica, *egress.Replica) {
	if r == nil {
		return nil, nil
	}
	up := &ingest.Replica{
		Streams: slices.Concat(r.Uplinks, r.FallbackUplinks), Clocks: r.Clocks,
		Estimate: r.UplinkEstimate, LossRate: r.UplinkLossRate, Encodings: r.Encodings,
		IsOffline: r.IsOffline, IsUnreachable: r.IsUnreachable, IsCameraSilent: r.IsCameraSilent,
	}
	down := &egress.Replica{
		Tiles: r.Tiles, Estimate: r.Estimate, TransportSequence: r.TransportSequence, LossRate: r.LossRate, RTT: r.RTT,
		Stall: r.Stall,
	}
	return up, down
}
