package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/egress/audio"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// Output receives what a receiver is sent. It must not call back.
type Output interface {
	transmit.Output
	// HandleSlots owns its argument.
	HandleSlots(slots protocol.Slots)
	// HandleReplicaChange reports a change that a standby needs at once, such as a new uplink SSRC or slot assignment.
	HandleReplicaChange()
}

// Receiver is the sending half of one media session.
type Receiver struct {
	engine *Engine
	room   *Room
	output Output

	// The order of these fields and of their own keeps the frequently used ones contiguous, for prefetching.
	connection.State
	view     view
	downlink downlink
	audio    audio.Slots
}

// Initialize adds the receiver to room. Its State must be set. replica is nil for a new session.
func (r *Receiver) Initialize(room *Room, output Output, replica *connection.Replica) {
	r.engine, r.room, r.output = room.engine, room, output
	r.audio.Initialize(&r.State, r.GetLink(), &r.view)
	r.downlink.initialize(r, replica)
	r.view.initialize(r, replica)
	room.receivers = append(room.receivers, r)
}

// Close removes the receiver from its room. Its output receives no further call.
func (r *Receiver) Close() {
	r.room.receivers = sliceutil.RemoveElement(r.room.receivers, r)
	r.view.close()
	r.downlink.Timer.Stop()
}

// GetLink returns the link that carries everything to the client.
func (r *Receiver) GetLink() *transmit.Link { return &r.downlink.Link }

// SetSubscription replaces the tiles that the member shows.
func (r *Receiver) SetSubscription(subscription protocol.Subscription) {
	if r.Config.Rights.CanSubscribe {
		r.view.acceptsFallback = r.Config.Capabilities.HasFallback && subscription.AcceptsFallback
		r.view.acceptsParity = r.Config.Capabilities.HasBeacon && subscription.AcceptsParity
		r.view.setTiles(subscription.Tiles)
	}
}

// isRamping reports whether the first probes of a new session without loss may still raise its estimate to the demand.
func (r *Receiver) isRamping(now eventloop.Time) bool {
	const rampTime = 1200 * time.Millisecond
	return r.TakeoverTime == 0 && !r.downlink.repair.hasLostPacket &&
		(r.ConnectionTime == 0 || now.Sub(r.ConnectionTime) < rampTime)
}

// HandleConnection holds the video while a previous owner's may still fill the link. After a takeover it sends the
// frames of the audible sources that have arrived before the client's first connection.
func (r *Receiver) HandleConnection(audible []*ingest.Microphone) {
	if now := r.engine.Loop.Now(); r.TakeoverTime != 0 && r.ConnectionTime == now {
		for _, source := range audible {
			if r.canHear(source) {
				r.audio.ForwardRecentFrames(now, source)
			}
		}
	}
	r.downlink.Pacer.HoldUntil(r.ConnectionTime.Add(r.downlink.overlapDuration))
}

// HandleICERestart forbids the retransmission of the present keyframes. A restart can select a standby's pair for a
// moment, which resets the client's decoders, so it would show the pictures since those keyframes again.
func (r *Receiver) HandleICERestart() {
	for _, slot := range r.view.slots {
		slot.hasResentChain = true
	}
}

func (r *Receiver) canHear(source *ingest.Microphone) bool {
	return r.IsConnected && r.Config.Rights.CanSubscribe && r.Config.MemberID != source.GetMemberID()
}

// HandleRTCP takes one packet of a compound. It ignores the kinds that concern the uplink.
func (r *Receiver) HandleRTCP(packet *rtppacket.RTCP) {
	switch packet.Kind {
	case rtppacket.KindTransportFeedback:
		r.engine.Counters.FeedbackPackets++
		r.downlink.handleFeedback(packet.Body)
	case rtppacket.KindNACK:
		r.engine.Sequences = packet.AppendNACKSequences(r.engine.Sequences[:0])
		r.downlink.handleNACK(packet.MediaSSRC, r.engine.Sequences)
	case rtppacket.KindPLI:
		r.view.handlePictureLoss(packet.MediaSSRC)
	case rtppacket.KindFIR:
		for index := range packet.GetFIRCount() {
			r.view.handlePictureLoss(packet.GetFIRSSRC(index))
		}
	default:
	}
}

// SendPackets sends what is due. A new session's first probes leave without waiting for a tick.
func (r *Receiver) SendPackets() {
	if r.downlink.Estimator.IsInStartup() {
		r.downlink.pollProbe(r.engine.Loop.Now())
	}
	r.downlink.sendPackets()
}

// HandleTick allocates the layers if that is due, expires packets in flight and starts probes.
func (r *Receiver) HandleTick(now eventloop.Time) {
	allocationTicks := 2
	// An allocation has little to choose on the lowest layer.
	if r.GetShedding().DroppedLayerCount == allocator.LayerCount-1 {
		allocationTicks = 4
	}
	if r.TickCount%allocationTicks == 0 {
		r.view.allocateLayers()
	}
	r.downlink.handleTick(now)
}

// AppendSenderReports appends a report for each slot that is in use.
func (r *Receiver) AppendSenderReports(compound []byte, now eventloop.Time) []byte {
	return r.view.appendSenderReports(r.audio.AppendSenderReports(compound, now), now)
}

// FillReplica sets the downlink's fields of replica.
func (r *Receiver) FillReplica(replica *connection.Replica) {
	replica.Tiles, replica.ScreenPictures = slices.Clone(r.view.states), r.view.listConfirmedPictures()
	r.downlink.FillReplica(replica)
	r.downlink.replicatedEstimate = replica.Estimate
}
