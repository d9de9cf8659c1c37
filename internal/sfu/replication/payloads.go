package replication

import (
	"maps"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
)

const (
	// copyWindowBytes bounds the unacknowledged payloads to one peer, over all rooms. A larger window copies faster
	// over a long round trip, and delays the heartbeats behind it.
	copyWindowBytes = 512 << 10
	// maxChunkBytes bounds one wire.PayloadMessage. Rooms take turns after each one.
	maxChunkBytes = 64 << 10
	// cacheLifetime is how long a node keeps the payloads of a room that it no longer holds. Like the retention,
	// it stops while the store is down.
	cacheLifetime = 2 * datalog.Retention
)

// Payloads holds the committed keys of data messages, and copies them to the standbys.
type Payloads struct {
	peers  *Peers
	config *Config
	// caches is keyed by room, and windows by the address of a standby.
	caches  map[string]*payloadCache
	windows map[string]*copyWindow
	// lastMessageID is that of the latest wire.PayloadMessage.
	lastMessageID uint64
	// report is nil unless a generation waits.
	report *messageReport
}

// NewPayloads returns empty Payloads. isHeld reports whether the node owns a room or stands by for it.
func NewPayloads(peers *Peers, isHeld func(room string) bool) *Payloads {
	p := &Payloads{
		peers: peers, config: &peers.config,
		caches: map[string]*payloadCache{}, windows: map[string]*copyWindow{},
	}
	p.config.Loop.RunEvery(datalog.Retention/4, func() { p.removeUnusedCaches(isHeld) })
	return p
}

// FindMirroredIndex returns the highest index of which the node has a committed key of room, or 0.
func (p *Payloads) FindMirroredIndex(room string) uint64 {
	if cache := p.caches[room]; cache != nil {
		return cache.FindLastIndex()
	}
	return 0
}

// Clear discards the data messages of every room.
func (p *Payloads) Clear() { clear(p.caches) }

type payloadCache struct {
	datalog.Mirror
	// useTime is when the node last held the room or was sent a payload.
	useTime eventloop.RunningTime
}

// GetMirror returns the keys of room, and counts as a use of them.
func (p *Payloads) GetMirror(room string) *datalog.Mirror {
	cache := p.caches[room]
	if cache == nil {
		cache = &payloadCache{}
		p.caches[room] = cache
	}
	cache.useTime = p.config.Monitor.GetRunningTime()
	return &cache.Mirror
}

func (p *Payloads) removeUnusedCaches(isHeld func(room string) bool) {
	now := p.config.Monitor.GetRunningTime()
	maps.DeleteFunc(p.caches, func(room string, cache *payloadCache) bool {
		if isHeld(room) || p.config.HasStoreFailed() {
			cache.useTime = now
		}
		return now.Sub(cache.useTime) > cacheLifetime
	})
}

func (p *Payloads) sendMessage(address string, message wire.PayloadMessage) {
	message.Incarnation = p.config.Self.Incarnation
	p.config.Network.Send(address, &wire.Envelope{Payloads: &message})
}

// HandleMessage takes a message from the node at address.
func (p *Payloads) HandleMessage(address string, message *wire.PayloadMessage) {
	if message.IsAck {
		p.getWindow(address).handleAck(message)
		return
	}
	mirror, hasNewKey := p.GetMirror(message.Room), false
	for _, fragment := range message.Fragments {
		hasNewKey = mirror.AddFragment(fragment) || hasNewKey
	}
	if hasNewKey && p.report != nil {
		p.report.addRoom(message.Room)
	}
	p.sendMessage(address, wire.PayloadMessage{Room: message.Room, ID: message.ID, IsAck: true})
}

// HandleDisconnect repeats the copies that may have been lost.
func (p *Payloads) HandleDisconnect(address string) {
	if w := p.windows[address]; w != nil {
		w.repeatUnacked()
	}
}

// copyWindow paces the payloads to one peer. Its rooms take turns.
type copyWindow struct {
	data         *Payloads
	address      string
	unacked      []copyChunk
	unackedBytes int
	ramp         datalog.Ramp
	waiting      []*Link
	timer        *eventloop.Timer
}

type copyChunk struct {
	id        uint64
	link      *Link
	end       uint64
	byteCount int
}

// copyProgress is the owner's progress in copying to one standby.
type copyProgress struct {
	// sent and acked are positions in the room's Mirror.
	sent, acked          uint64
	isWaiting, isStopped bool
}

func (p *Payloads) getWindow(address string) *copyWindow {
	w := p.windows[address]
	if w == nil {
		w = &copyWindow{data: p, address: address}
		w.timer = p.config.Loop.NewTimer(w.sendChunks)
		p.windows[address] = w
	}
	return w
}

// ScheduleCopies sends the standbys the payloads that they lack.
func (g *Group) ScheduleCopies() {
	for _, link := range g.standbys {
		link.scheduleCopy()
	}
}

// ReplicateMessageCommit sends the standbys the header and the keys of a commit. The echo does not wait for them.
func (g *Group) ReplicateMessageCommit() {
	for _, link := range g.standbys {
		link.scheduleMessage()
		link.scheduleCopy()
	}
}

func (l *Link) hasUnsentKeys() bool {
	cache := l.group.payloads.caches[l.group.room]
	return cache != nil && l.data.sent < cache.GetEndPosition()
}

// hasUnsentPayloads also applies to a node whose grant waits for the store.
func (l *Link) hasUnsentPayloads() bool {
	return !l.data.isStopped && (l.Peer == nil || !l.HasFailed()) && l.hasUnsentKeys()
}

// HasHistory reports whether the standby has been sent the keys of the committed messages.
func (l *Link) HasHistory() bool { return !l.hasUnsentKeys() }

func (l *Link) scheduleCopy() {
	if l.hasUnsentPayloads() && !l.data.isWaiting {
		w := l.group.payloads.getWindow(l.Address)
		w.waiting, l.data.isWaiting = append(w.waiting, l), true
		w.timer.SetNoLaterThan(l.group.loop.Now())
	}
}

func (w *copyWindow) sendChunks() {
	config := w.data.config
	for len(w.waiting) > 0 && w.unackedBytes < copyWindowBytes {
		if w.ramp.Advance(config.Loop.Now(), config.Monitor.GetRoundTrip(w.address)); !w.ramp.IsOpen() {
			w.timer.SetAt(w.ramp.GetEndTime())
			return
		}
		link := w.waiting[0]
		w.waiting, link.data.isWaiting = w.waiting[1:], false
		if link.hasUnsentPayloads() {
			w.sendChunk(link)
			link.scheduleCopy()
		}
	}
}

func (w *copyWindow) sendChunk(link *Link) {
	// A report of keys without their header would be ignored.
	if link.Peer == nil {
		link.sendRosterCopy()
	} else if link.timer.IsSet() {
		link.SendChanges()
	}
	message, byteCount := wire.PayloadMessage{Room: link.group.room}, 0
	message.Fragments, link.data.sent = w.data.GetMirror(message.Room).ListFragments(link.data.sent, w.ramp.LimitChunk(maxChunkBytes))
	for _, fragment := range message.Fragments {
		byteCount += len(fragment.Bytes)
	}
	if byteCount == 0 {
		return
	}
	w.data.lastMessageID++
	message.ID = w.data.lastMessageID
	w.unacked = append(w.unacked, copyChunk{id: message.ID, link: link, end: link.data.sent, byteCount: byteCount})
	w.unackedBytes += byteCount
	w.ramp.CountBytes(byteCount)
	w.data.sendMessage(w.address, message)
}

func (w *copyWindow) handleAck(ack *wire.PayloadMessage) {
	if len(w.unacked) == 0 || ack.ID < w.unacked[0].id {
		return
	}
	chunk := w.unacked[0]
	if ack.ID != chunk.id {
		w.repeatUnacked()
		return
	}
	w.unacked, w.unackedBytes = w.unacked[1:], w.unackedBytes-chunk.byteCount
	w.timer.SetNoLaterThan(w.data.config.Loop.Now())
	if link := chunk.link; ack.Incarnation == link.Incarnation {
		link.data.acked = chunk.end
	}
}

// repeatUnacked rewinds the links. The room's next tick or message continues them.
func (w *copyWindow) repeatUnacked() {
	for _, chunk := range w.unacked {
		chunk.link.data.sent = chunk.link.data.acked
	}
	w.unacked, w.unackedBytes = nil, 0
	w.timer.SetNoLaterThan(w.data.config.Loop.Now())
}
