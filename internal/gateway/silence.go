package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// silenceReportDelay collects the clients' reports. It adds to the gap where a standby waits for that.
	silenceReportDelay = 20 * time.Millisecond
	// The next report waits for silenceReportPacing for each owner and recipient of the previous one. Nodes
	// accept a report for a second, which maxSilenceReportInterval must stay below.
	silenceReportPacing, maxSilenceReportInterval = 10 * time.Microsecond, 400 * time.Millisecond
)

// hasLostMedia reports whether at least half of the routes' clients have.
func hasLostMedia(routes ...*route) bool { return holdsForHalf(routeUser.hasLostMedia, routes...) }

// isRejoining reports whether at least half of the route's clients wait for the offer of a rejoin.
func (r *route) isRejoining() bool {
	return holdsForHalf(func(user routeUser) bool {
		switch user := user.(type) {
		case *Connection:
			// The media of a further section does not depend on this owner.
			return user.rejoinTime != 0 || user.section != nil
		case *sectionAttachment:
			return user.connection.rejoinTime != 0
		default:
			return false
		}
	}, r)
}

// holdsForHalf leaves out the clients whose media is in a further section, unless condition holds for them.
func holdsForHalf(condition func(routeUser) bool, routes ...*route) bool {
	matchCount, userCount := 0, 0
	for _, r := range routes {
		for _, user := range r.users.ListValues() {
			if c, isClient := user.(*Connection); condition(user) {
				matchCount, userCount = matchCount+1, userCount+1
			} else if !isClient || c.section == nil {
				userCount++
			}
		}
	}
	return matchCount > 0 && 2*matchCount >= userCount
}

// reportIfSilent schedules reportSilentRooms if the owner does not answer, and the room's clients have lost their media.
func (r *route) reportIfSilent() {
	if g := r.gateway; !g.silenceTimer.IsSet() && !r.isOwnerAnswering() && hasLostMedia(r) {
		g.silenceTimer.SetAt(max(g.loop.Now().Add(silenceReportDelay), g.silenceReportTime))
	}
}

// reportSilentRooms tells the standbys that the owners which do not answer have failed, and are not beyond a partition. It judges their
// clients together, so that one client's own outage moves no room. The standbys are in the store, which may be unreachable, so every node is told.
func (g *Gateway) reportSilentRooms() {
	var routes []*route
	var owners []string
	for _, link := range g.linkList {
		if !link.peer.IsDown(nodeTimeout / 2) {
			continue
		}
		if link.routes.GetCount() > 0 {
			owners = append(owners, link.peer.Address)
		}
		routes = append(routes, link.routes.ListValues()...)
	}
	// A client that has come from a failed gateway has a route without an owner while the store is down.
	for _, name := range slices.Sorted(maps.Keys(g.routes)) {
		if r, link := g.routes[name], g.roomOwners[name]; r.owner.Address == "" && link != nil && link.peer.IsDown(nodeTimeout/2) {
			routes, owners = append(routes, r), append(owners, link.peer.Address)
		}
	}
	if !hasLostMedia(routes...) {
		return
	}
	slices.Sort(owners)
	owners = slices.Compact(owners)
	// A lost region has thousands of rooms, so a node gets only the names that it is looking up.
	namesByLink := map[*nodeLink][]string{}
	for _, r := range routes {
		namesByLink[r.askedLink] = append(namesByLink[r.askedLink], r.room)
	}
	for _, link := range g.linkList {
		if !link.isDown {
			link.send(&wire.Envelope{SilentOwners: owners, SilentRooms: namesByLink[link]})
		}
	}
	g.silenceReportTime = g.loop.Now().Add(min(time.Duration(len(owners)*len(g.linkList))*silenceReportPacing, maxSilenceReportInterval))
}
