package gateway

import (
	"hash/crc32"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A node that looks up a lost room connects to its standbys. If each gateway asked a random node about
// each room, hundreds of TLS handshakes would reach the standbys while they take over, and make them look hung too.
const (
	// Above maxUnrestrictedNodes, all gateways ask the same resolverCount nodes about one owner's rooms.
	// More resolvers cost each standby a handshake, and share more thinly the rooms that have no standby left.
	maxUnrestrictedNodes = 16
	resolverCount        = 4
	// attemptsPerResolverSet is the number of Locates for a room after which other nodes are tried.
	attemptsPerResolverSet = 8
)

// chooseResolver returns the node to ask for the room's owner, or nil.
func (r *route) chooseResolver() *nodeLink {
	links, sizeHint := r.gateway.linkList, 0
	// A room that has had an owner is recovered without admission.
	if r.owner.Address == "" {
		sizeHint = r.sizeHint
	}
	if r.owner.Address == "" || len(links) <= maxUnrestrictedNodes {
		// A node that takes no room stays the least loaded.
		if link := r.chooseNearestNode(append(slices.Clip(r.refusingLinks), r.failedLink), sizeHint); link != nil {
			return link
		}
		return r.chooseNearestNode(r.refusingLinks, sizeHint)
	}
	getHash := func(text string) int { return int(crc32.ChecksumIEEE([]byte(text)) >> 1) }
	// The links are in address order at every gateway. Spacing the resolvers keeps them out of one rack.
	first := getHash(r.owner.Address) + r.recoveryCount/attemptsPerResolverSet + (getHash(r.room)+r.recoveryCount)%resolverCount*len(links)/resolverCount
	r.recoveryCount++
	for offset := range links {
		link := links[(first+offset)%len(links)]
		if load := link.peer.Load; link.acceptsRooms() && !load.IsDegraded() && !load.IsStoreUnreachable && load.GetFreeCount() > 0 && !slices.Contains(r.refusingLinks, link) {
			return link
		}
	}
	return r.chooseNearestNode(r.refusingLinks, sizeHint)
}

// chooseDrainingNode returns a node to ask for the owner of a room that has members, although it accepts no new room, or nil.
func (r *route) chooseDrainingNode() *nodeLink {
	links := slices.DeleteFunc(slices.Clone(r.gateway.linkList), func(link *nodeLink) bool { return !link.peer.IsUp(nodeTimeout) })
	mayConcernMember := func(user routeUser) bool {
		_, isCall := user.(*adminCall)
		return isCall || user.isAdmitted()
	}
	if len(links) == 0 || !slices.ContainsFunc(r.users.ListValues(), mayConcernMember) {
		return nil
	}
	return links[r.gateway.config.Random.IntN(len(links))]
}

// relayQuery passes a resolver's query on over this gateway's connection, which needs no handshake.
func (g *Gateway) relayQuery(query *wire.Query) {
	if link := g.links.Get(query.Relay.Holder); link != nil && !link.peer.IsClosed {
		g.config.Network.Send(query.Relay.Holder, &wire.Envelope{Query: query})
		return
	}
	g.config.Network.Send(query.Relay.Resolver, &wire.Envelope{Holding: &wire.Holding{Room: query.Room, Relay: query.Relay}})
}
