package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// Output receives what a receiver is sent. It must not call back. Packet slices are valid only during the call.
type Output interface {
	// SendRTP sends the packet header + payload. header holds the RTP header
	// and any payload descriptor; payload is shared between receivers and read-only.
	// The packets of one frame arrive consecutively, in non-increasing size.
	SendRTP(header, payload []byte)
	SendRTCP(packet []byte)
	// Prefetch runs one stage, of 0 to 3, for an imminent SendRTP or SendRTCP; see package prefetch.
	Prefetch(stage int, isRTCP bool)
	// HandleSlots owns its argument.
	HandleSlots(slots protocol.Slots)
	// HandleReplicaChange reports a change that a standby needs at once.
	HandleReplicaChange()
}

// Config configures a receiver.
type Config struct {
	MemberID     protocol.MemberID
	CanSubscribe bool
	VideoSlots   int
	Capabilities profile.Capabilities
	// PacketOverhead is the bytes that IP, UDP and SRTP add to each packet.
	PacketOverhead int
}

// Replica is the state with which another node continues a receiver.
type Replica struct {
	Tiles             []protocol.TileState
	Estimate          bwe.Bitrate
	TransportSequence uint16
	// LossRate is the downlink's background loss, as a fraction.
	LossRate float64
	// RTT is the round-trip time with empty queues, or 0 if unknown.
	RTT   time.Duration
	Stall StallReplica
}

// TileStats is the forwarding state of one tile.
type TileStats struct {
	protocol.TileState
	RequestedHeight int
	ForwardedHeight int
	TemporalLayer   int
	// StallReason is set if the tile is not paused, but has probably no current picture.
	StallReason protocol.PauseReason
}

// Receiver is the downlink half of one media session.
type Receiver struct {
	// Shedding is what the receiver gives up for lack of CPU. It is never nil.
	Shedding *SheddingStep
	// IsConnected permits video, and IsReachable audio and RTCP, which may precede the connection.
	IsConnected, IsReachable bool
	// IsUnreachable means that the client's link is out in either direction.
	IsUnreachable bool
	Stalls        stallDetector

	engine *Engine
	room   *Room
	config Config
	output Output
	// beaconSequence is that of the latest beacon or parity packet.
	beaconSequence uint16

	// The order of these fields and of their own keeps the frequently used ones contiguous, for prefetching.
	view     view
	downlink downlink
	audio    audioSlots
}

// Initialize adds the receiver to room. replica is nil for a new session.
func (r *Receiver) Initialize(room *Room, config Config, output Output, replica *Replica) {
	r.engine, r.room, r.config, r.output = room.engine, room, config, output
	r.Stalls.tickTime = r.engine.loop.Now()
	r.audio.receiver = r
	r.downlink.initialize(r, replica)
	r.view.initialize(r, replica)
	room.receivers = append(room.receivers, r)
}

// Close removes the receiver from its room. Its output receives no further call.
func (r *Receiver) Close() {
	r.IsConnected, r.IsReachable = false, false
	r.room.receivers = sliceutil.RemoveElement(r.room.receivers, r)
	r.view.close()
	r.downlink.timer.Stop()
}

// SetSubscription replaces the tiles that the member shows.
func (r *Receiver) SetSubscription(subscription protocol.Subscription) {
	if !r.config.CanSubscribe {
		subscription.Tiles = nil
	}
	r.view.acceptsFallback = r.config.Capabilities.HasFallback && !subscription.OmitsFallback
	r.view.acceptsParity = r.config.Capabilities.HasBeacon && subscription.AcceptsParity
	r.view.setTiles(subscription.Tiles)
}

// SendPackets sends what is due. A new session's first probes do not wait for a tick.
func (r *Receiver) SendPackets() {
	if r.downlink.estimator.IsInStartup() {
		r.downlink.pollProbe(r.engine.loop.Now())
	}
	r.downlink.sendPackets()
}

// AllocateLayers chooses the layer of each tile again. Call it every few ticks.
func (r *Receiver) AllocateLayers() { r.view.allocateLayers() }

// HandleTick expires packets in flight and starts probes. Call it every ingest.TickInterval.
func (r *Receiver) HandleTick(now eventloop.Time) { r.downlink.handleTick(now) }

// GetEstimator returns the estimator of the downlink, for reading.
func (r *Receiver) GetEstimator() *bwe.BacklogEstimator { return &r.downlink.estimator }

// GetEstimate returns the estimate of the downlink, capped by the receiver's share of the node's egress.
func (r *Receiver) GetEstimate() bwe.Bitrate { return r.downlink.estimate }

// GetDemand returns what the receiver would take with no egress limit.
func (r *Receiver) GetDemand() bwe.Bitrate {
	return min(r.downlink.demand, r.downlink.estimator.GetEstimate())
}

// HasPacketsInFlight reports whether the client owes feedback.
func (r *Receiver) HasPacketsInFlight() bool { return r.downlink.history.GetBytesInFlight() > 0 }

// GetReplica returns a copy of the state that a standby needs.
func (r *Receiver) GetReplica() Replica {
	estimator := &r.downlink.estimator
	return Replica{
		Tiles: slices.Clone(r.view.states), TransportSequence: uint16(r.downlink.history.GetNextSequence()),
		Estimate: estimator.GetEstimate(), LossRate: estimator.GetLossRate(), RTT: estimator.GetMinRTT(),
		Stall: r.downlink.stallBudget.getReplica(),
	}
}

// GetTileStats returns the forwarding state of each tile.
func (r *Receiver) GetTileStats() []TileStats {
	stats := make([]TileStats, 0, len(r.view.tiles))
	for _, t := range r.view.tiles {
		tileStats := TileStats{TileState: t.getState(), RequestedHeight: t.height}
		tileStats.StallReason = t.estimateStall(r.engine.loop.Now())
		if s := t.getShownStream(); s.layer >= 0 {
			tileStats.ForwardedHeight, tileStats.TemporalLayer = s.track.Layers[s.layer].Height, s.target.Temporal
		}
		stats = append(stats, tileStats)
	}
	return stats
}
