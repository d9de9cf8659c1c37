package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// silenceReportDelay collects the clients' reports. It adds to the gap where a standby waits for that.
const silenceReportDelay = 20 * time.Millisecond

// After grantExpiryDelay of an owner's silence, a report can cause no takeover, and so needs only one room's clients.
// It still lets the owner of a room adopt a section.
const grantExpiryDelay = 3100 * time.Millisecond

// hasLostMedia reports whether at least half of the routes' clients have.
func hasLostMedia(routes ...*route) bool { return holdsForHalf((*attachment).hasLostMedia, routes...) }

// holdsForHalf applies condition to the members whose media sessions are with the routes' owners.
func holdsForHalf(condition func(*attachment) bool, routes ...*route) bool {
	matchCount, memberCount := 0, 0
	for _, r := range routes {
		for _, user := range r.users.ListValues() {
			a, isClient := user.(*attachment)
			if !isClient || !a.hasMedia() || !a.isAdmitted() {
				continue
			}
			memberCount++
			if condition(a) {
				matchCount++
			}
		}
	}
	return matchCount > 0 && 2*matchCount >= memberCount
}

// reportIfSilent schedules reportSilentRooms if the owner does not answer, and the room's clients have lost their
// media.
func (r *route) reportIfSilent() {
	if g := r.gateway; !g.silenceTimer.IsSet() && !r.isOwnerAnswering() && hasLostMedia(r) {
		g.silenceTimer.SetAfter(silenceReportDelay)
	}
}

// reportSilentRooms tells the standbys that the owners which do not answer have failed, and are not beyond a partition.
// It judges their clients together, so that one client's own outage moves no room.
// The standbys are in the store, which may be unreachable, so every node is told.
func (g *Gateway) reportSilentRooms() {
	var routes []*route
	var names []string
	for _, name := range slices.Sorted(maps.Keys(g.routes)) {
		// Without the store, this gateway cannot learn the owner of a room that has failed.
		if r := g.routes[name]; r.link == nil || r.link.peer.IsDown(nodeTimeout/2) {
			routes, names = append(routes, r), append(names, name)
		}
	}
	isAbandoned := func(r *route) bool {
		return r.link != nil && r.link.peer.GetDelay() > grantExpiryDelay && hasLostMedia(r)
	}
	if hasLostMedia(routes...) || slices.ContainsFunc(routes, isAbandoned) {
		g.sendToLiveNodes(&wire.Envelope{SilentRooms: names})
	}
}
