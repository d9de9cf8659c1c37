package section

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// maxTrialMemberCount bounds the work of a new owner for one wire.Trial.
const maxTrialMemberCount = 16

// ListAffected returns a sample of the members that show fault, which is one of the media path.
func (s *Section) ListAffected(fault wire.Fault) []protocol.MemberID {
	return s.sampleMembers(func(m *Member) bool {
		switch replica := m.state.Session.Replica; fault {
		case wire.FaultConnection:
			return m.attempt.HasFailed() && m.getSession() != nil && m.getSession().IsConnecting()
		case wire.FaultSizeLimit:
			return m.IsConnected() && (m.hasSizeLimitSign(forwarder.DirectionUplink) || m.hasSizeLimitSign(forwarder.DirectionDownlink))
		default:
			return m.IsConnected() && replica != nil && detector.IsLossy(replica)
		}
	})
}

// ListConnected returns a sample of the members whose clients answer.
func (s *Section) ListConnected() []protocol.MemberID { return s.sampleMembers((*Member).IsConnected) }

func (s *Section) sampleMembers(isMatch func(*Member) bool) (ids []protocol.MemberID) {
	for m := range s.members.IterateValues() {
		if len(ids) < maxTrialMemberCount && isMatch(m) {
			ids = append(ids, m.state.Record.ID)
		}
	}
	return ids
}

// HasAttachedMember reports whether some member has a signalling connection.
func (s *Section) HasAttachedMember() bool { return s.hasMember((*Member).isAttached) }

// RecoveryCounts describes the members of a wire.Trial that have not left.
// ConnectingCount of them answer, and have not completed their handshake.
type RecoveryCounts struct{ PresentCount, RecoveredCount, ConnectingCount int }

// CountRecovered finds how many members of trial exchange media with this node, without its fault.
func (s *Section) CountRecovered(trial *wire.Trial, done func(RecoveryCounts)) {
	var counts RecoveryCounts
	pendingCount := 1
	finishOne := func() {
		if pendingCount--; pendingCount == 0 {
			done(counts)
		}
	}
	for _, id := range trial.MemberIDs {
		m := s.members.Get(id)
		if m == nil {
			continue
		}
		counts.PresentCount++
		switch {
		case m.IsConnected() && m.state.Session.Replica == nil:
			counts.ConnectingCount++
		case !m.hasWorkingSession():
		case trial.Fault != wire.FaultLoss:
			counts.RecoveredCount++
		default:
			// The replica's loss rates continue those of the previous owner.
			pendingCount++
			s.service.Workers.QueryStats(session.NewKey(s.key, m.state), func(stats forwarder.ParticipantStats) {
				if max(stats.DownlinkLossRate, stats.UplinkLossRate) < detector.MinSuspiciousLoss {
					counts.RecoveredCount++
				}
				finishOne()
			})
		}
	}
	finishOne()
}

func (m *Member) hasWorkingSession() bool {
	replica := m.state.Session.Replica
	return m.IsConnected() && m.getSession().IsNominated() && replica != nil && !replica.Media.IsUnreachable &&
		!slices.ContainsFunc(replica.Media.SizeLosses[:], func(loss forwarder.SizeLoss) bool { return loss.IsBlocked })
}
