package replication

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
)

const (
	// copyWindowBytes bounds the unacknowledged payloads to one peer, over all rooms. A larger window copies faster
	// over a long round trip, and delays the heartbeats behind it.
	copyWindowBytes = 512 << 10
	// cacheLifetime is how long a node keeps the payloads of a room that it no longer holds. Like the retention,
	// it stops while the store is down.
	cacheLifetime = 2 * datalog.Retention
)

// Retirements knows which processes can serve no client any more.
type Retirements interface {
	Track(process registry.Process)
	IsRetired(process registry.Process) bool
}

// Payloads holds the committed keys of data messages, and the texts that are stored by reference. It exchanges both
// with other holders.
type Payloads struct {
	peers       *Peers
	config      *Config
	retirements Retirements
	// caches is keyed by room, and windows by the address of a standby.
	caches  map[string]*payloadCache
	windows map[string]*copyWindow
	// lastMessageID is that of the latest wire.PayloadMessage.
	lastMessageID uint64
	// report is nil unless a generation waits.
	report *messageReport
}

// NewPayloads returns empty Payloads. isHeld reports whether the node owns a room or stands by for it.
func NewPayloads(peers *Peers, retirements Retirements, isHeld func(room string) bool) *Payloads {
	p := &Payloads{
		peers: peers, config: &peers.config, retirements: retirements,
		caches: map[string]*payloadCache{}, windows: map[string]*copyWindow{},
	}
	p.config.Loop.RunEvery(datalog.Retention/4, func() { p.removeUnusedCaches(isHeld) })
	return p
}

// FindMirroredIndex returns the highest index of which the node has a committed key of room, or 0.
func (p *Payloads) FindMirroredIndex(room string) uint64 {
	if cache := p.caches[room]; cache != nil {
		return cache.Mirror.FindLastIndex()
	}
	return 0
}

// Clear discards the data messages of every room.
func (p *Payloads) Clear() { clear(p.caches) }

// RemoveThrough discards the payloads of room up to index.
func (p *Payloads) RemoveThrough(room string, index uint64) {
	if cache := p.caches[room]; cache != nil {
		cache.RemoveThrough(index)
	}
}

type payloadCache struct {
	datalog.PayloadCache
	// useTime is when the node last held the room or was sent a payload.
	useTime eventloop.RunningTime
}

// GetCache returns the payloads of room, and counts as a use of them.
func (p *Payloads) GetCache(room string) *datalog.PayloadCache {
	cache := p.caches[room]
	if cache == nil {
		cache = &payloadCache{}
		p.caches[room] = cache
	}
	cache.useTime = p.config.Monitor.GetRunningTime()
	return &cache.PayloadCache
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
	answer := wire.PayloadMessage{Room: message.Room, ID: message.ID}
	switch {
	case len(message.Copy) > 0 || len(message.Fragments) > 0:
		cache := p.GetCache(message.Room)
		for _, payload := range message.Copy {
			cache.AddPayload(payload)
		}
		hasNewKey := false
		for _, fragment := range message.Fragments {
			hasNewKey = cache.Mirror.AddFragment(fragment) || hasNewKey
		}
		if hasNewKey && p.report != nil {
			p.report.addRoom(message.Room)
		}
		answer.IsAck = true
		p.sendMessage(address, answer)
	case message.IsAck:
		p.getWindow(address).handleAck(message)
	case len(message.Request) > 0:
		answer.IsReply, answer.Reply = true, p.GetCache(message.Room).ListPayloads(message.Request)
		p.sendMessage(address, answer)
	case message.IsReply:
		if g := p.peers.groups.Get(message.Room); g != nil {
			g.handlePayloadReply(address, message)
		}
	}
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
	end       copyCursor
	byteCount int
}

// copyCursor has the index of a payload in the log, and a position in the room's Mirror.
type copyCursor struct{ index, position uint64 }

// copyProgress is the owner's progress in copying to one standby.
type copyProgress struct {
	sent, acked copyCursor
	// restartID is that of the last chunk before the copy started again.
	restartID            uint64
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

// restartCopies follows the arrival of payloads before the standbys' positions.
func (g *Group) restartCopies() {
	for _, link := range g.standbys {
		link.data.sent.index, link.data.acked.index, link.data.restartID = 0, 0, g.payloads.lastMessageID
	}
	g.ScheduleCopies()
}

// getLoadedLog returns nil until the owner has claimed the room and loaded its log.
func (g *Group) getLoadedLog() *datalog.Log {
	if log := g.source.GetDataLog(); log != nil && log.IsLoaded() {
		return log
	}
	return nil
}

func (l *Link) hasUnsentKeys() bool {
	cache := l.group.payloads.caches[l.group.room]
	return cache != nil && l.data.sent.position < cache.Mirror.GetEndPosition()
}

// hasUnsentPayloads includes the keys. It also applies to a node whose grant waits for the store.
func (l *Link) hasUnsentPayloads() bool {
	if l.data.isStopped || l.Peer != nil && l.HasFailed() {
		return false
	}
	log := l.group.getLoadedLog()
	return l.hasUnsentKeys() || log != nil && l.data.sent.index < log.GetCopyEndIndex()
}

// HasHistory reports whether the standby has the payloads of the committed messages, and has been sent their keys.
func (l *Link) HasHistory() bool {
	log := l.group.getLoadedLog()
	if hasUnsentKeys := l.hasUnsentKeys(); hasUnsentKeys || log == nil {
		return !hasUnsentKeys
	}
	payloads, _ := log.ListCopies(l.Grant, l.data.acked.index, 1)
	return len(payloads) == 0 || payloads[0].Message.Data.Index > log.GetCommittedIndex()
}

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
	message, sent := wire.PayloadMessage{Room: link.group.room}, &link.data.sent
	maxBytes, byteCount := w.ramp.LimitChunk(datalog.ChunkBytes), 0
	message.Fragments, sent.position = w.data.GetCache(message.Room).Mirror.ListFragments(sent.position, maxBytes)
	for _, fragment := range message.Fragments {
		byteCount += len(fragment.Bytes)
	}
	if log := link.group.getLoadedLog(); log != nil && byteCount < maxBytes {
		message.Copy, sent.index = log.ListCopies(link.Grant, sent.index, maxBytes-byteCount)
	}
	for index := range message.Copy {
		byteCount += datalog.GetSize(&message.Copy[index].Message.Data)
	}
	if byteCount == 0 {
		return
	}
	w.data.lastMessageID++
	message.ID = w.data.lastMessageID
	w.unacked = append(w.unacked, copyChunk{id: message.ID, link: link, end: *sent, byteCount: byteCount})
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
	if link := chunk.link; ack.Incarnation == link.Incarnation && chunk.id > link.data.restartID {
		link.data.acked = chunk.end
		link.group.observer.HandlePayloadAck()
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

// payloadFetch is an owner's search for the payloads that earlier owners have referenced.
type payloadFetch struct {
	// earlierHolders are from the header before the claim. They may have been sent payloads that do not name them.
	earlierHolders []roster.Grant
	// lacking holds the addresses that have answered without a payload.
	lacking []string
	// firstID is that of the first request. isComplete means that nothing is awaited.
	firstID    uint64
	isComplete bool
}

// SetEarlierHolders takes the holders of the header before this owner's claim.
func (g *Group) SetEarlierHolders(holders []roster.Grant) { g.fetch.earlierHolders = holders }

// GetHolders returns the standbys of the staged header, and the index up to which all have acknowledged the payloads.
func (g *Group) GetHolders() (holders []roster.Grant, copiedIndex uint64) {
	copiedIndex = g.source.GetDataLog().GetLastIndex()
	for _, link := range g.listStagedLinks() {
		holders, copiedIndex = append(holders, link.Grant), min(copiedIndex, link.data.acked.index)
	}
	return holders, copiedIndex
}

// resolvePayloads completes what the node's cache and the holders' answers allow, and returns the rest.
func (g *Group) resolvePayloads() datalog.AwaitedPayloads {
	fetch := &g.fetch
	awaited, hasChanged := g.source.GetDataLog().ResolvePayloads(fetch.earlierHolders, func(holder roster.Grant) bool {
		process := registry.Process{Address: holder.Address, Incarnation: holder.Incarnation}
		return holder.Address == g.peers.config.Self.Address || slices.Contains(fetch.lacking, holder.Address) ||
			g.payloads.retirements.IsRetired(process)
	})
	if fetch.isComplete = len(awaited.Ranges) == 0; hasChanged {
		g.restartCopies()
		g.observer.HandleFetchedPayloads()
	}
	return awaited
}

// RequestPayloads asks each holder that may have an awaited payload, and continues the copies to the standbys.
func (g *Group) RequestPayloads() {
	if !g.fetch.isComplete {
		awaited := g.resolvePayloads()
		for _, holder := range awaited.Holders {
			g.payloads.retirements.Track(registry.Process{Address: holder.Address, Incarnation: holder.Incarnation})
			g.sendPayloadRequest(holder.Address, awaited)
		}
	}
	g.ScheduleCopies()
}

func (g *Group) sendPayloadRequest(address string, awaited datalog.AwaitedPayloads) {
	p := g.payloads
	if p.lastMessageID++; g.fetch.firstID == 0 {
		g.fetch.firstID = p.lastMessageID
	}
	p.sendMessage(address, wire.PayloadMessage{Room: g.room, ID: p.lastMessageID, Request: awaited.Ranges})
}

// handlePayloadReply asks for the next chunk only the holder that was first with this one.
func (g *Group) handlePayloadReply(address string, reply *wire.PayloadMessage) {
	fetch, cache := &g.fetch, g.payloads.GetCache(g.room)
	if fetch.isComplete || fetch.firstID == 0 || reply.ID < fetch.firstID {
		return
	}
	hasNewPayload := false
	for _, payload := range reply.Reply {
		hasNewPayload = cache.AddPayload(payload) || hasNewPayload
	}
	if len(reply.Reply) == 0 && !slices.Contains(fetch.lacking, address) {
		fetch.lacking = append(fetch.lacking, address)
	}
	if awaited := g.resolvePayloads(); hasNewPayload && !fetch.isComplete {
		g.sendPayloadRequest(address, awaited)
	}
}
