package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

const (
	// relayIdleTime is how long a sender stays relayed after it was last audible or
	// shown in another partition. A longer time keeps more cached chains there, for more CPU and memory.
	relayIdleTime = 5 * time.Second
	// stateTicks bounds the age of a mirror's clocks and link summaries.
	stateTicks = 6
	// Sound below the level of speech starts no relaying once the relayed senders exceed the shown tracks by
	// maxQuietSenders. Otherwise faint noise would keep half the microphones of a large audience relayed.
	maxQuietSenders = 16
)

// extendRelaying sends the uplink to the other partitions, until relayIdleTime after now.
func (p *Participant) extendRelaying(now eventloop.Time) {
	isStarting := p.relayEndTime == 0
	p.relayEndTime = now.Add(relayIdleTime)
	if isStarting {
		p.room.relay.senderCount++
		p.relayState()
	}
}

// updateRelaying runs at each tick.
func (p *Participant) updateRelaying(now eventloop.Time) {
	switch tracks := &p.uplink.Tracks; {
	case tracks[0].RemoteDemand.TileCount+tracks[1].RemoteDemand.TileCount > 0:
		p.extendRelaying(now)
	case now > p.relayEndTime:
		p.stopRelaying()
	}
	if p.tickCount%stateTicks == 0 {
		p.relayState()
	}
}

func (p *Participant) stopRelaying() {
	if p.relayEndTime != 0 {
		p.relayEndTime = 0
		p.room.relay.senderCount--
		p.room.relay.addEntry(RelayEntry{MemberID: p.config.MemberID})
	}
}

// relayPacket takes a packet that the uplink has handled.
func (p *Participant) relayPacket(data []byte) {
	loop, source := p.engine.loop, &p.uplink.Microphone
	relay := &p.room.relay
	canRelay := p.relayEndTime != 0 || source.SpeechTime == loop.Now() ||
		len(relay.mirrors)+relay.senderCount < len(relay.demands)+maxQuietSenders
	if canRelay && source.IsAudible(loop.Now()) && slices.Contains(p.room.audible.sources, source) {
		p.extendRelaying(loop.Now())
	}
	if p.relayEndTime != 0 {
		p.room.relay.addEntry(RelayEntry{MemberID: p.config.MemberID, Packet: data, ArrivalTime: loop.GetArrivalTime()})
	}
}

// relayState updates the uplink's mirrors, if it has any.
func (p *Participant) relayState() {
	if p.relayEndTime != 0 {
		p.room.relay.addEntry(RelayEntry{
			MemberID: p.config.MemberID, State: p.uplink.GetState(), OwnerEpochs: p.room.relay.ownerEpochs,
		})
	}
}

// mirror stands for a sender of another partition. It assembles that sender's
// packets again, so that tiles and audio slots read only their own thread's memory.
type mirror struct {
	memberID protocol.MemberID
	origin   *relayPeer
	// stateTime is when origin last sent the state.
	stateTime eventloop.Time
	uplink    ingest.Uplink
	// downlink holds the round-trip times that the sender's own partition has measured.
	downlink bwe.BacklogEstimator
	// acceptsVideo is false while origin relays to another owner of this section, and its batches reach this node
	// for a further section. A keyframe that both owners forwarded could take a tile back in capture time.
	acceptsVideo bool
}

func (r *relay) handleEntry(peer *relayPeer, entry *RelayEntry) {
	switch m := r.mirrorsByMember[entry.MemberID]; {
	case entry.State != nil:
		r.handleState(peer, entry)
	case m == nil || m.origin != peer:
	case entry.Packet == nil:
		r.removeMirror(entry.MemberID)
	case r.isOwnSection(peer):
		// Another section's packets do not show that clients reach this node.
		r.room.engine.egress.InputTime = r.room.engine.loop.Now()
		m.uplink.HandleMirroredPacket(entry.Packet, m.acceptsVideo)
	case !r.isTooLate(peer):
		m.uplink.HandleMirroredPacket(entry.Packet, m.acceptsVideo)
	}
}

func (r *relay) handleState(peer *relayPeer, entry *RelayEntry) {
	m := r.mirrorsByMember[entry.MemberID]
	// A rejoin can move a member to another partition, this one included, before the previous one has ended its
	// relaying. A section's previous owner also relays until it learns of the takeover.
	if r.room.participantsByMember[entry.MemberID] != nil || m != nil && m.origin.id.Epoch > peer.id.Epoch {
		return
	}
	if m == nil || m.origin != peer {
		previous := m
		r.removeMirror(entry.MemberID)
		m = r.addMirror(peer, entry.MemberID)
		if previous != nil {
			m.uplink.InheritClock(&previous.uplink)
		}
	}
	ownerEpoch := entry.OwnerEpochs[r.room.config.Section]
	m.stateTime, m.acceptsVideo = peer.sendTime, ownerEpoch == 0 || ownerEpoch == r.room.config.Epoch
	m.uplink.SetState(entry.State, peer.clockOffset, r.room.takeoverTime)
}

func (r *relay) addMirror(origin *relayPeer, memberID protocol.MemberID) *mirror {
	m := &mirror{memberID: memberID, origin: origin}
	r.room.openUplink(&m.uplink, ingest.Config{MemberID: memberID, Downlink: &m.downlink}, nil)
	r.mirrors, r.mirrorsByMember[memberID] = append(r.mirrors, m), m
	return m
}

func (r *relay) removeMirror(memberID protocol.MemberID) {
	if m := r.mirrorsByMember[memberID]; m != nil {
		r.room.closeUplink(&m.uplink, memberID)
		r.mirrors = sliceutil.RemoveElement(r.mirrors, m)
		delete(r.mirrorsByMember, memberID)
	}
}
