package gateway

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// searchTimeout bounds how long one silent node delays a search. It covers the round trip to another region.
const searchTimeout = 800 * time.Millisecond

// SearchCalls asks every node that is up for the calls that match text. silentNodes names those that have not answered in time.
func (g *Gateway) SearchCalls(text string, done func(matches []calls.Match, silentNodes []string, err *protocol.Error)) {
	var matches []calls.Match
	g.queryNodes(wire.AdminRequest{Action: wire.AdminSearchCalls, SearchText: text}, func(reply wire.AdminReply) {
		matches = calls.SelectBest(append(matches, reply.Matches...))
	}, func(silentNodes []string, err *protocol.Error) { done(matches, silentNodes, err) })
}

// queryNodes sends request to every node that is up, and calls done after the last handleReply.
func (g *Gateway) queryNodes(request wire.AdminRequest, handleReply func(wire.AdminReply), done func(silentNodes []string, err *protocol.Error)) {
	if err := g.CheckNodeList(); err != nil {
		done(nil, err)
		return
	}
	silentNodes, pendingCount := []string{}, 1
	finishQuery := func() {
		if pendingCount--; pendingCount == 0 {
			done(silentNodes, nil)
		}
	}
	for _, node := range g.ListAllNodes() {
		if !node.IsUp {
			if node.IsRegistered {
				silentNodes = append(silentNodes, node.Name)
			}
			continue
		}
		pendingCount++
		call := g.startCall(request, func(reply wire.AdminReply) {
			if reply.Error != nil {
				silentNodes = append(silentNodes, node.Name)
			}
			handleReply(reply)
			finishQuery()
		})
		call.timer.SetAfter(searchTimeout)
		g.config.Network.Send(node.Address, &wire.Envelope{AdminRequest: new(call.request)})
	}
	finishQuery()
}
