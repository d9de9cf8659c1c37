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
	// cacheLifetime is how long a node keeps the payloads of a room that it no longer holds.
	cacheLifetime = 2 * datalog.Retention
)

// Retirements knows which processes can serve no client any more.
type Retirements interface {
	Track(process registry.Process)
	IsRetired(process registry.Process) bool
}

// Payloads holds the texts of the data messages that are stored by reference, and exchanges them with other holders.
type Payloads struct {
	peers       *Peers
	config      *Config
	retirements Retirements
	// caches is keyed by room, and windows by the address of a standby.
	caches  map[string]*payloadCache
	windows map[string]*copyWindow
	// lastMessageID is that of the latest wire.PayloadMessage.
	lastMessageID uint64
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
		if isHeld(room) {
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
	case len(message.Copy) > 0:
		cache := p.GetCache(message.Room)
		for _, payload := range message.Copy {
			cache.AddPayload(payload)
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
	lastIndex uint64
	byteCount int
}

// copyProgress is the owner's progress in copying payloads to one standby.
type copyProgress struct {
	sentIndex, ackedIndex uint64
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

// RestartCopies follows the arrival of payloads before the standbys' positions.
func (g *Group) RestartCopies() {
	for _, link := range g.standbys {
		link.data.sentIndex, link.data.ackedIndex, link.data.restartID = 0, 0, g.payloads.lastMessageID
	}
	g.ScheduleCopies()
}

func (l *Link) hasUnsentPayloads() bool {
	log := l.group.source.GetDataLog()
	return log != nil && log.IsLoaded() && !l.data.isStopped && !l.HasFailed() && l.data.sentIndex < log.GetCopyEndIndex()
}

// HasHistory reports whether the standby has the payloads of the committed messages.
func (l *Link) HasHistory() bool {
	log := l.group.source.GetDataLog()
	if log == nil || !log.IsLoaded() {
		return true
	}
	payloads, _ := log.ListCopies(l.Grant, l.data.ackedIndex, 1)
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
	log := link.group.source.GetDataLog()
	payloads, lastIndex := log.ListCopies(link.Grant, link.data.sentIndex, w.ramp.LimitChunk(datalog.ChunkBytes))
	if link.data.sentIndex = lastIndex; len(payloads) == 0 {
		return
	}
	w.data.lastMessageID++
	chunk := copyChunk{id: w.data.lastMessageID, link: link, lastIndex: lastIndex}
	for index := range payloads {
		chunk.byteCount += datalog.GetSize(&payloads[index].Message.Data)
	}
	w.unacked, w.unackedBytes = append(w.unacked, chunk), w.unackedBytes+chunk.byteCount
	w.ramp.CountBytes(chunk.byteCount)
	w.data.sendMessage(w.address, wire.PayloadMessage{Room: link.group.room, ID: chunk.id, Copy: payloads})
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
		link.data.ackedIndex = chunk.lastIndex
		link.group.observer.HandlePayloadAck()
	}
}

// repeatUnacked rewinds the links. The room's next tick or message continues them.
func (w *copyWindow) repeatUnacked() {
	for _, chunk := range w.unacked {
		chunk.link.data.sentIndex = chunk.link.data.ackedIndex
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
		holders, copiedIndex = append(holders, link.Grant), min(copiedIndex, link.data.ackedIndex)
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
		g.RestartCopies()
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
