package replication

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// On slow links every peer exceeds detector.StandbyTimeout in turn, and a successor is no better than the standby that
// it replaces. So a node whose peers are mostly late, or keep returning from short silences, replaces a silent one
// only when its grant expires.

const (
	// flappingPeriod is how long two such returns count. It is also how long a hung standby then stays for up to
	// detector.GrantLifetime.
	flappingPeriod = time.Minute
	// minReturnInterval separates two returns that do not end the same interruption.
	minReturnInterval = 2 * detector.StandbyTimeout
)

// flappingHistory records the peers' returns from a silence that has made them count as failed.
type flappingHistory struct {
	// silentIncarnations holds, by address, the peers that were in a short silence at the latest update.
	silentIncarnations map[string]uint64
	// returnTimes are those of the latest two returns, the earlier first.
	returnTimes [2]eventloop.Time
	// areMostLate means that most of the replies that have just arrived were late by half of the timeout.
	areMostLate bool
}

func (s *Peers) updateFlapping() {
	history, now := &s.flapping, s.config.Loop.Now()
	previous := history.silentIncarnations
	history.silentIncarnations = map[string]uint64{}
	lateSurplus := 0
	for _, peer := range s.config.Monitor.ListPeers() {
		if now.Sub(peer.GetContactTime().Add(peer.ReplyDelay)) < detector.StandbyTimeout/2 {
			if lateSurplus--; peer.ReplyDelay >= detector.StandbyTimeout/2 {
				lateSurplus += 2
			}
		}
		switch {
		case peer.Incarnation == 0 || peer.IsDown(detector.GrantLifetime):
		case peer.IsDown(detector.StandbyTimeout):
			history.silentIncarnations[peer.Address] = peer.Incarnation
		case previous[peer.Address] == peer.Incarnation && now.Sub(history.returnTimes[1]) >= minReturnInterval:
			history.returnTimes = [...]eventloop.Time{history.returnTimes[1], now}
		}
	}
	history.areMostLate = lateSurplus > 0
}

// isReturnAwaited reports whether the standby, which has failed, keeps its grant for now.
func (l *Link) isReturnAwaited() bool {
	g := l.group
	history := &g.peers.flapping
	isFlapping := history.returnTimes[0] != 0 && g.loop.Now().Sub(history.returnTimes[0]) < flappingPeriod
	return (isFlapping || history.areMostLate) && l.mayBeClaiming() && !l.Peer.IsDown(detector.GrantLifetime) &&
		!g.source.HasWaitingRestriction()
}
