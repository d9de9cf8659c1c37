package section

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// StartPathProbe has a few protected clients check candidates too, which are those of a node without a grant.
// It calls send with each session's credentials, and again with those of the answer.
func (s *Section) StartPathProbe(candidates []mediaplane.Candidate, send func(*wire.PathProbe)) (hasStarted bool) {
	count := 0
	for m := range s.members.IterateValues() {
		if count == detector.MinAffectedCount {
			break
		}
		if !m.IsConnected() || !m.isProtected() {
			continue
		}
		epoch, isOffered := m.getSession().OfferProbe(candidates)
		if !isOffered {
			continue
		}
		count++
		current, generation, endTime := m.getSession(), m.state.Session.ICE.Generation, s.loop.Now().Add(replication.ProtectionTimeout)
		sendCredentials := func() {
			send(&wire.PathProbe{Room: s.key.Name, Epoch: epoch, MemberID: m.state.Record.ID, SessionID: m.state.Session.ID, ICE: m.state.Session.ICE})
		}
		var awaitAnswer func()
		awaitAnswer = func() {
			switch {
			case m.getSession() != current || m.state.Session.ICE.Generation != generation || s.loop.Now() >= endTime:
			case m.state.Session.ICE.RemoteUsername == "":
				s.loop.RunAfter(liveness.TickInterval, awaitAnswer)
			default:
				sendCredentials()
			}
		}
		sendCredentials()
		awaitAnswer()
	}
	return count > 0
}
