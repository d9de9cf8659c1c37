package control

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

type payloadCache struct {
	datalog.PayloadCache
	// useTime is when the node last held the room or was sent a payload.
	useTime eventloop.RunningTime
}

func (d *nodeData) getCache(room string) *datalog.PayloadCache {
	cache := d.caches[room]
	if cache == nil {
		cache = &payloadCache{}
		d.caches[room] = cache
	}
	cache.useTime = d.node.monitor.GetRunningTime()
	return &cache.PayloadCache
}

func (d *nodeData) removeUnusedCaches() {
	now := d.node.monitor.GetRunningTime()
	maps.DeleteFunc(d.caches, func(room string, cache *payloadCache) bool {
		if d.node.getKnownOwner(room).Address != "" {
			cache.useTime = now
		}
		return now.Sub(cache.useTime) > cacheLifetime
	})
}

// applyDataStatus takes the status of a replication.
func (s *standbyRoom) applyDataStatus(status wire.DataStatus) {
	s.dataStatus = status
	if cache := s.node.data.caches[s.key.Name]; cache != nil {
		cache.RemoveThrough(status.PrunedIndex)
	}
}

func (d *nodeData) sendMessage(address string, message wire.PayloadMessage) {
	message.Incarnation = d.node.self.Incarnation
	d.node.send(address, &wire.Envelope{Payloads: &message})
}

func (d *nodeData) handleMessage(address string, message *wire.PayloadMessage) {
	answer := wire.PayloadMessage{Room: message.Room, ID: message.ID}
	switch {
	case len(message.Copy) > 0:
		cache := d.getCache(message.Room)
		for _, payload := range message.Copy {
			cache.AddPayload(payload)
		}
		answer.IsAck = true
		d.sendMessage(address, answer)
	case message.IsAck:
		d.getWindow(address).handleAck(message)
	case len(message.Request) > 0:
		answer.IsReply, answer.Reply = true, d.getCache(message.Room).ListPayloads(message.Request)
		d.sendMessage(address, answer)
	case message.IsReply:
		if r := d.node.rooms.Get(message.Room); r != nil {
			r.handlePayloadReply(address, message)
		}
	}
}

// handleDisconnect repeats the copies that may have been lost.
func (d *nodeData) handleDisconnect(address string) {
	if w := d.windows[address]; w != nil {
		w.repeatUnacked()
	}
}

// copyWindow paces the payloads to one peer. Its rooms take turns.
type copyWindow struct {
	data         *nodeData
	address      string
	unacked      []copyChunk
	unackedBytes int
	ramp         dataRamp
	waiting      []*standbyLink
	timer        *eventloop.Timer
}

type copyChunk struct {
	id        uint64
	link      *standbyLink
	lastIndex uint64
	byteCount int
}

// standbyData is the owner's progress in copying payloads to one standby.
type standbyData struct {
	sentIndex, ackedIndex uint64
	// restartID is that of the last chunk before the copy started again.
	restartID            uint64
	isWaiting, isStopped bool
}

func (d *nodeData) getWindow(address string) *copyWindow {
	w := d.windows[address]
	if w == nil {
		w = &copyWindow{data: d, address: address}
		w.timer = d.node.loop.NewTimer(w.sendChunks)
		d.windows[address] = w
	}
	return w
}

func (r *room) scheduleCopies() {
	for _, link := range r.standbys {
		link.scheduleCopy()
	}
}

// restartCopies follows the arrival of payloads before the standbys' positions.
func (r *room) restartCopies() {
	for _, link := range r.standbys {
		link.data.sentIndex, link.data.ackedIndex, link.data.restartID = 0, 0, r.node.data.lastMessageID
	}
	r.scheduleCopies()
}

func (l *standbyLink) hasUnsentPayloads() bool {
	log := l.room.data.log
	return log != nil && log.IsLoaded() && !l.data.isStopped && !l.hasFailed() && l.data.sentIndex < log.GetCopyEndIndex()
}

// hasHistory reports whether the standby has the payloads of the committed messages.
func (l *standbyLink) hasHistory() bool {
	log := l.room.data.log
	if log == nil || !log.IsLoaded() {
		return true
	}
	payloads, _ := log.ListCopies(l.Grant, l.data.ackedIndex, 1)
	return len(payloads) == 0 || payloads[0].Message.Data.Index > log.GetCommittedIndex()
}

func (l *standbyLink) scheduleCopy() {
	if n := l.room.node; l.hasUnsentPayloads() && !l.data.isWaiting {
		w := n.data.getWindow(l.Address)
		w.waiting, l.data.isWaiting = append(w.waiting, l), true
		w.timer.SetNoLaterThan(n.loop.Now())
	}
}

func (w *copyWindow) sendChunks() {
	n := w.data.node
	for len(w.waiting) > 0 && w.unackedBytes < copyWindowBytes {
		if !w.ramp.isOpen(n.loop.Now(), n.monitor.GetRoundTrip(w.address)) {
			w.timer.SetAt(w.ramp.periodEndTime)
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

func (w *copyWindow) sendChunk(link *standbyLink) {
	payloads, lastIndex := link.room.data.log.ListCopies(link.Grant, link.data.sentIndex, w.ramp.limitChunk(datalog.ChunkBytes))
	if link.data.sentIndex = lastIndex; len(payloads) == 0 {
		return
	}
	w.data.lastMessageID++
	chunk := copyChunk{id: w.data.lastMessageID, link: link, lastIndex: lastIndex}
	for index := range payloads {
		chunk.byteCount += datalog.GetSize(&payloads[index].Message.Data)
	}
	w.unacked, w.unackedBytes = append(w.unacked, chunk), w.unackedBytes+chunk.byteCount
	w.ramp.sentBytes += chunk.byteCount
	w.data.sendMessage(w.address, wire.PayloadMessage{Room: link.room.key.Name, ID: chunk.id, Copy: payloads})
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
	w.timer.SetNoLaterThan(w.data.node.loop.Now())
	if link := chunk.link; ack.Incarnation == link.Incarnation && chunk.id > link.data.restartID {
		link.data.ackedIndex = chunk.lastIndex
		if link.room.data.write.isWaiting {
			w.data.timer.SetNoLaterThan(w.data.node.loop.Now())
		}
	}
}

// repeatUnacked rewinds the links. The room's next tick or message continues them.
func (w *copyWindow) repeatUnacked() {
	for _, chunk := range w.unacked {
		chunk.link.data.sentIndex = chunk.link.data.ackedIndex
	}
	w.unacked, w.unackedBytes = nil, 0
	w.timer.SetNoLaterThan(w.data.node.loop.Now())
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

// resolvePayloads completes what the node's cache and the holders' answers allow, and returns the rest.
func (r *room) resolvePayloads() datalog.AwaitedPayloads {
	n, fetch := r.node, &r.data.fetch
	awaited, hasChanged := r.data.log.ResolvePayloads(fetch.earlierHolders, func(holder roster.Grant) bool {
		process := registry.Process{Address: holder.Address, Incarnation: holder.Incarnation}
		return holder.Address == n.self.Address || slices.Contains(fetch.lacking, holder.Address) ||
			n.retirements.IsRetired(process)
	})
	if fetch.isComplete = len(awaited.Ranges) == 0; hasChanged {
		r.restartCopies()
		r.node.loop.RunAfter(0, r.sendCommittedData)
	}
	return awaited
}

// requestPayloads asks each holder that may have an awaited payload, and continues the copies to the standbys.
func (r *room) requestPayloads() {
	if !r.data.fetch.isComplete {
		awaited := r.resolvePayloads()
		for _, holder := range awaited.Holders {
			r.node.retirements.Track(registry.Process{Address: holder.Address, Incarnation: holder.Incarnation})
			r.sendPayloadRequest(holder.Address, awaited)
		}
	}
	r.scheduleCopies()
}

func (r *room) sendPayloadRequest(address string, awaited datalog.AwaitedPayloads) {
	d := r.node.data
	if d.lastMessageID++; r.data.fetch.firstID == 0 {
		r.data.fetch.firstID = d.lastMessageID
	}
	d.sendMessage(address, wire.PayloadMessage{Room: r.key.Name, ID: d.lastMessageID, Request: awaited.Ranges})
}

// handlePayloadReply asks for the next chunk only the holder that was first with this one.
func (r *room) handlePayloadReply(address string, reply *wire.PayloadMessage) {
	fetch, cache := &r.data.fetch, r.node.data.getCache(r.key.Name)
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
	if awaited := r.resolvePayloads(); hasNewPayload && !fetch.isComplete {
		r.sendPayloadRequest(address, awaited)
	}
}
