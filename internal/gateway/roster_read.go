package gateway

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/protocol"
)

// After a read of over maxUnpacedRecords members and changes, the room's next read waits readPausePerRecord for each,
// up to maxReadPause. That is a second for a room of 10,000. A shorter pause lets polling take more of the store.
const (
	maxUnpacedRecords  = 2000
	readPausePerRecord = 50 * time.Microsecond
	maxReadPause       = 2 * time.Second
)

type rosterCallback = func(roster.Committed, *protocol.Error)

// ReadRoster reads the committed roster and change log of room. An absent room is empty.
//
// A room has one read in progress. The requests that arrive meanwhile share the next one, so each
// gets a state from after its arrival. They also share its slices, which done must not modify.
func (g *Gateway) ReadRoster(room string, done func(roster.Committed, *protocol.Error)) {
	g.runAfterStatusExchange(func() {
		queued, isReading := g.queuedReads[room]
		g.queuedReads[room] = append(queued, done)
		if !isReading {
			g.readCommitted(room, g.takeQueuedReads(room))
		}
	}, func(err *protocol.Error) { done(roster.Committed{}, err) })
}

// takeQueuedReads empties the queue of room. The returned callback answers its requests, and starts the read for later ones.
func (g *Gateway) takeQueuedReads(room string) rosterCallback {
	callbacks := g.queuedReads[room]
	g.queuedReads[room] = nil
	return func(committed roster.Committed, err *protocol.Error) {
		for _, done := range callbacks {
			done(committed, err)
		}
		if recordCount := len(committed.Members) + len(committed.Changes); recordCount > maxUnpacedRecords {
			g.loop.RunAfter(min(time.Duration(recordCount)*readPausePerRecord, maxReadPause), func() { g.startQueuedRead(room) })
		} else {
			g.startQueuedRead(room)
		}
	}
}

// startQueuedRead reads room for its queued requests, if it has any.
func (g *Gateway) startQueuedRead(room string) {
	if len(g.queuedReads[room]) == 0 {
		delete(g.queuedReads, room)
		return
	}
	// The status may have expired while the requests were queued, as in a pause of this process.
	g.runAfterStatusExchange(
		func() { g.readCommitted(room, g.takeQueuedReads(room)) },
		func(err *protocol.Error) { g.takeQueuedReads(room)(roster.Committed{}, err) })
}

func (g *Gateway) readCommitted(room string, done rosterCallback) {
	roster.ReadCommitted(g.loop, g.store, room, func(committed roster.Committed, err error) {
		if err != nil {
			done(committed, g.newStoreError(fmt.Sprintf("read room %q", room), err))
			return
		}
		if schema.IsSectionName(room) {
			// No room has such a name.
			committed = roster.Committed{}
		}
		committed.Generation = g.store.GetOpenRecord().ID
		done(committed, nil)
	})
}
