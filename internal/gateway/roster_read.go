package gateway

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/protocol"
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
		if len(g.queuedReads[room]) == 0 {
			delete(g.queuedReads, room)
			return
		}
		// The status may have expired while the requests were queued, as in a pause of this process.
		g.runAfterStatusExchange(
			func() { g.readCommitted(room, g.takeQueuedReads(room)) },
			func(err *protocol.Error) { g.takeQueuedReads(room)(roster.Committed{}, err) })
	}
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
