package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// A failed standby may have taken the room over, and wait for the store. If its drop commits first, its clients
// must rejoin. An owner that a partition has kept from the store would often win that race at the partition's end.

// claimWindow covers the deadline of a claim that was sent just before the store's return, and its repetition.
// It delays the replacement of a silent standby, and the restrictions that wait for that.
const claimWindow = 700 * time.Millisecond

// mayBeClaiming reports whether the standby has failed, and its process may still hold the grant.
func (l *Link) mayBeClaiming() bool {
	hasRestarted := l.Peer.Incarnation != 0 && l.Peer.Incarnation != l.Incarnation
	return l.HasFailed() && !l.isDeclined && !hasRestarted && !l.hasExited()
}

// runAfterClaimWindow calls callback once the store has worked for long enough that each of links could have claimed
// the room. It does not if the room closes first.
func (g *Group) runAfterClaimWindow(links []*Link, callback func()) {
	config := &g.peers.config
	if g.isClosed {
		return
	}
	readStore := func(next func()) {
		config.ProbeStore(func(err error) {
			switch {
			case g.isClosed:
			case err != nil:
				g.loop.RunAfter(roster.RetryInterval, func() { g.runAfterClaimWindow(links, callback) })
			default:
				next()
			}
		})
	}
	if !slices.ContainsFunc(links, (*Link).mayBeClaiming) {
		callback()
		return
	}
	readStore(func() {
		// A standby whose connection has closed takes over at once, so it has claimed by now if the store was healthy.
		isSilent := slices.ContainsFunc(links, func(link *Link) bool { return link.mayBeClaiming() && !link.Peer.IsClosed })
		switch {
		case isSilent || config.HasStoreFailed():
			g.loop.RunAfter(claimWindow, func() { readStore(callback) })
		case config.WasStoreLate() && !g.source.HasWaitingRestriction():
			g.optionalWindow = g.loop.RunAfter(claimWindow, func() { readStore(callback) })
		default:
			callback()
		}
	})
}

// endOptionalWindow spares a restriction the window that only a late reply of the store has caused. A crash causes
// such a reply far more often than a partition does, since all of the node's rooms commit at once.
func (g *Group) endOptionalWindow() {
	if g.optionalWindow != nil && g.optionalWindow.IsSet() {
		g.optionalWindow.SetAfter(0)
	}
}
