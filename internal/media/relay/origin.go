package relay

import (
	"slices"
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// sourceTimeout without a state ends a sender of another section. It exceeds a takeover, across which a mirror
	// keeps its tiles from going back in capture time.
	sourceTimeout = 5 * time.Second
	// maxEarlyPackets bounds a sender's packets that wait for its first state.
	maxEarlyPackets = 256
)

// origin is one section, as the source of its senders' media.
type origin struct {
	index int
	// isListed means that the topology has the section as another, with listedOwner. It is received from the section
	// with parentIndex.
	isListed    bool
	listedOwner Endpoint
	parentIndex int
	// parent and shortcut are the subscriptions at that section and at the origin itself.
	parent, shortcut subscription
	// parentTime is when a report last came from the parent, and shortcutEndTime when the shortcut stops being renewed.
	parentTime, shortcutEndTime eventloop.Time

	// serials are those of owner, whose latest new message arrived at messageTime.
	owner        ownerID
	serials      channel.Window
	reportSerial int64
	messageTime  eventloop.Time

	sources     map[protocol.MemberID]*source
	subscribers []*subscriber
	// history holds the recent packets of this node's own section.
	history []publishedPacket
}

// source is one sender of an origin.
type source struct {
	// state has kindState, unless none has arrived yet. Until then packets wait in earlyPackets.
	state        message
	earlyPackets []message
	// updateTime is that of the latest state, or of the first packet.
	updateTime eventloop.Time
	// captureTimes are those of the newest pictures of the camera and of the screen.
	captureTimes [2]eventloop.Time
	// meters is by track and layer.
	meters [len(ingest.TrackSources)][allocator.LayerCount]rateMeter
	// partitionIndex has the session of a sender of this section.
	partitionIndex int
	// chain has packets only for a sender of this section, and download is for any other.
	chain    packetChain
	download chainDownload
}

type publishedPacket struct {
	message
	publishTime eventloop.Time
}

const cameraPicture, screenPicture = 0, 1

// getPictureIndex returns the element of source.captureTimes for a video packet. A fallback stream shows the camera.
func getPictureIndex(label *ingest.PacketLabel) int {
	if ingest.TrackSources[label.TrackIndex] == protocol.SourceScreen {
		return screenPicture
	}
	return cameraPicture
}

func (s *source) recordVideo(now eventloop.Time, m *message) {
	index := getPictureIndex(&m.entry.Label)
	s.meters[m.entry.Label.TrackIndex][m.entry.Label.Layer].pendingBytes += len(m.entry.Packet) + videoOverhead
	// A wrong clock must not block a later subscriber.
	s.captureTimes[index] = max(s.captureTimes[index], min(m.entry.Label.CaptureTime, now))
	if index == screenPicture {
		s.chain = packetChain{serial: max(s.chain.serial, m.serial)}
	}
}

func (b *Bridge) openOrigin(index int) *origin {
	if b.origins[index] == nil {
		b.origins[index] = &origin{index: index, sources: map[protocol.MemberID]*source{}}
	}
	return b.origins[index]
}

func (o *origin) openSource(now eventloop.Time, memberID protocol.MemberID) *source {
	if o.sources[memberID] == nil {
		o.sources[memberID] = &source{updateTime: now}
	}
	return o.sources[memberID]
}

// publishEntry takes an entry of this section. A rejoin can move a member to another partition before the previous one
// has ended its relaying.
func (b *Bridge) publishEntry(partitionIndex int, m *message) {
	if m.kind == kindState {
		b.own.openSource(b.config.Loop.Now(), m.entry.MemberID).partitionIndex = partitionIndex
	}
	switch s := b.own.sources[m.entry.MemberID]; {
	case s == nil || s.partitionIndex != partitionIndex:
	case m.kind != kindChain:
		b.publishMessage(m)
	case s.chain.packets == nil:
		s.chain = packetChain{packets: m.entry.Chain, serial: b.own.serials.GetHighest()}
	}
}

func (b *Bridge) publishMessage(m *message) {
	o := b.own
	m.originIndex, m.owner, m.serial = o.index, o.owner, o.serials.GetHighest()+1
	o.serials.Add(m.serial)
	if m.kind == kindPacket {
		o.history = append(o.history, publishedPacket{*m, b.config.Loop.Now()})
	}
	b.distributeMessage(o, m)
}

// receiveMessage takes a message of another section from the peer p. It may arrive on two paths, and in any order.
func (b *Bridge) receiveMessage(o *origin, p *peer, m *message) {
	now := b.config.Loop.Now()
	// A parent may not know yet that the owner has been replaced, and may have lost its members.
	if o.isListed && m.owner.epoch < o.listedOwner.Epoch {
		return
	}
	if m.owner.epoch > o.owner.epoch || m.owner != o.owner && now.Sub(o.messageTime) > ownerTimeout {
		o.owner, o.serials, o.reportSerial = m.owner, channel.Window{}, 0
		for _, s := range o.sources {
			s.state.serial, s.chain.serial = 0, 0
		}
	}
	if m.owner != o.owner {
		return
	}
	if m.kind == kindReport && p.Index == o.parentIndex {
		o.parentTime = now
	}
	// A new subscriber gets a sender's latest state, however old that is.
	if o.serials.Add(m.serial) {
		o.messageTime = now
	} else if m.kind != kindState {
		return
	}
	b.distributeMessage(o, m)
}

// distributeMessage passes a new message to the subscribers that need it, and to this section's partitions.
func (b *Bridge) distributeMessage(o *origin, m *message) {
	now, s := b.config.Loop.Now(), o.sources[m.entry.MemberID]
	var earlyPackets []message
	switch m.kind {
	case kindReport:
		if m.serial < o.reportSerial {
			return
		}
		o.reportSerial = m.serial
	case kindActivity:
	case kindState:
		if s = o.openSource(now, m.entry.MemberID); m.serial <= s.state.serial {
			return
		}
		if !m.entry.State.HasScreen() {
			s.chain = packetChain{}
		}
		s.state, s.updateTime, earlyPackets, s.earlyPackets = *m, now, s.earlyPackets, nil
	case kindPacket:
		if s = o.openSource(now, m.entry.MemberID); s.state.kind != kindState {
			if len(s.earlyPackets) < maxEarlyPackets {
				s.earlyPackets = append(s.earlyPackets, *m)
			}
			return
		}
		if m.entry.Label.IsVideo {
			s.recordVideo(now, m)
		}
	default:
		if s == nil || m.serial < s.state.serial {
			return
		}
		delete(o.sources, m.entry.MemberID)
	}
	for _, target := range o.subscribers {
		b.forwardMessage(target, s, m)
	}
	if o != b.own {
		b.deliverMessage(m)
	}
	for index := range earlyPackets {
		b.distributeMessage(o, &earlyPackets[index])
	}
}

func (b *Bridge) deliverMessage(m *message) {
	switch m.kind {
	case kindReport:
		b.batch.Reports = append(b.batch.Reports, SectionReport{m.originIndex, m.report})
	case kindActivity:
		b.batch.Activities = append(b.batch.Activities, m.activities...)
	default:
		b.batch.Entries = append(b.batch.Entries, m.entry)
	}
	b.scheduleDelivery()
}

// expireState forgets what is no longer renewed.
func (b *Bridge) expireState(o *origin, now eventloop.Time) {
	expiredCount := sort.Search(len(o.history), func(index int) bool { return now.Sub(o.history[index].publishTime) < channel.MaxAge })
	o.history = slices.Delete(o.history, 0, expiredCount)
	o.subscribers = slices.DeleteFunc(o.subscribers, func(s *subscriber) bool { return now >= s.expiryTime })
	for _, s := range o.subscribers {
		s.expireFeeds(now)
	}
	var endedIDs []protocol.MemberID
	for memberID, s := range o.sources {
		if now.Sub(s.updateTime) > sourceTimeout {
			endedIDs = append(endedIDs, memberID)
		}
	}
	slices.Sort(endedIDs)
	for _, memberID := range endedIDs {
		if delete(o.sources, memberID); o != b.own {
			b.deliverMessage(&message{kind: kindEnd, entry: Entry{MemberID: memberID}})
		}
	}
}
