package section

import (
	"cmp"
	"iter"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/protocol"
)

// This file reports on the section's clients, for the decisions about the node's media path and about moves.

// IterateConnected yields the members whose clients answer on their media paths.
func (s *Section) IterateConnected() iter.Seq[*wire.MemberState] {
	return func(yield func(*wire.MemberState) bool) {
		for m := range s.members.IterateValues() {
			if m.IsConnected() && !yield(m.state) {
				return
			}
		}
	}
}

func (s *Section) hasMember(isMatch func(*Member) bool) bool {
	for m := range s.members.IterateValues() {
		if isMatch(m) {
			return true
		}
	}
	return false
}

// HasJustMoved reports whether the section has recently come by a move, other than a drain. The cause may have moved with it.
func (s *Section) HasJustMoved() bool {
	return s.takeover.Time != 0 && s.takeover.PreviousOwner == "" && !s.takeover.IsDrain &&
		s.loop.Now().Sub(s.takeover.Time) < detector.MoveCooldown
}

// HasConnectedClient reports whether some client answers on its media path.
func (s *Section) HasConnectedClient() bool { return s.hasMember((*Member).IsConnected) }

// HasAnsweredSession reports whether some client has answered an offer.
func (s *Section) HasAnsweredSession() bool {
	return s.hasMember(func(m *Member) bool { return m.state.Session.RemoteFingerprint != "" })
}

// HasIdentity reports whether a member has identity.
func (s *Section) HasIdentity(identity string) bool {
	return s.hasMember(func(m *Member) bool { return m.state.Record.Identity == identity })
}

// HasLostClient reports whether a member has had media on this node, and has none now.
func (s *Section) HasLostClient() bool {
	return s.hasMember(func(m *Member) bool {
		return m.negotiator.GetConnectTime() != 0 && (s.service.MediaPath.IsSilent() || !m.IsConnected())
	})
}

// HasQueuedRestart reports whether the ICE restart of some session waits for its turn.
func (s *Section) HasQueuedRestart() bool {
	return s.hasMember(func(m *Member) bool { return m.getSession() != nil && m.getSession().IsRestartQueued() })
}

// IsReadyToMove reports whether link has checked the newest ICE generation of every session, and no older one is in use.
func (s *Section) IsReadyToMove(link *replication.Link) bool {
	return !s.hasMember(func(m *Member) bool {
		return m.getSession() != nil && (!link.HasChecked(m.state) || len(m.state.Session.PreviousICE) > 0)
	})
}

// HasConnectingMember reports whether some member awaits its session, or the end of a handshake that has not failed.
func (s *Section) HasConnectingMember() bool {
	return s.hasMember(func(m *Member) bool {
		return m.isAttached() && !m.state.Record.IsSignallingOnly && m.state.Session.Replica == nil && !m.state.HasOwnOutage
	})
}

// IsCoveredBy reports whether link can reach every connected client.
func (s *Section) IsCoveredBy(link *replication.Link) bool {
	return !s.hasMember(func(m *Member) bool { return m.IsConnected() && !link.CanReach(m.state) })
}

// MoveLosses counts the clients that a move to one standby would harm.
type MoveLosses struct {
	// ConnectedCount clients have media here. StrandedCount of them have not learnt of the standby, and so could not follow.
	ConnectedCount, StrandedCount int
	// UnreachedCount sessions have no checked path to it, so their clients would rejoin.
	UnreachedCount int
}

// IsLess compares StrandedCount, and then UnreachedCount.
func (l MoveLosses) IsLess(other MoveLosses) bool {
	return cmp.Or(cmp.Compare(l.StrandedCount, other.StrandedCount), cmp.Compare(l.UnreachedCount, other.UnreachedCount)) < 0
}

// CountMoveLosses returns the MoveLosses of link.
func (s *Section) CountMoveLosses(link *replication.Link) (losses MoveLosses) {
	for m := range s.members.IterateValues() {
		if m.getSession() != nil && !link.CanReach(m.state) {
			losses.UnreachedCount++
		}
		if m.IsConnected() {
			if losses.ConnectedCount++; !link.IsKnownTo(m.state) {
				losses.StrandedCount++
			}
		}
	}
	return losses
}

// HasDetachedClient reports whether some connected member has no signalling, and so could not learn of a new standby.
func (s *Section) HasDetachedClient() bool {
	return s.hasMember(func(m *Member) bool { return m.IsConnected() && !m.isAttached() })
}

// ClientSurvey is the result of SurveyClients.
type ClientSurvey struct {
	// Failed holds the members that reach a standby and not this node.
	Failed         []*wire.MemberState
	ConnectedCount int
	Losses         detector.ClientLosses
}

// SurveyClients replaces the sessions whose connection is overdue, and calls done
// unless the section has closed. A large one takes several steps.
func (s *Section) SurveyClients(done func(ClientSurvey)) {
	var survey ClientSurvey
	s.clientScanner.StartScan(s.loop, s.members.ListValues(), func(m *Member) {
		if m.IsConnected() {
			survey.ConnectedCount++
			survey.Losses.AddClient(m.state.Session.Replica)
		} else if m.advanceConnectionAttempt() {
			survey.Failed = append(survey.Failed, m.state)
		}
	}, func() {
		if !s.isClosed {
			done(survey)
		}
	})
}

func (m *Member) advanceConnectionAttempt() (hasFailed bool) {
	s, service, current := m.section, m.section.service, m.getSession()
	if current == nil || !current.IsConnecting() || service.Workers.IsOverloaded() {
		return false
	}
	switch m.attempt.Advance(service.Monitor.GetRunningTime(), detector.AttemptObservation{
		ListsStandbys: len(m.state.Session.StandbyEpochs) > 0, IsReachedByStandby: m.isProtected(),
		HasHadMedia: m.negotiator.GetConnectTime() != 0, IsNodeSilent: service.MediaPath.IsOutboundSilent(),
	}) {
	case detector.AttemptOverdue:
		if m.isAttached() && s.standbys.GetLiveLink() != nil {
			m.replaceSession("the client has not reached the room's owner")
		}
	case detector.AttemptJustFailed:
		if !s.HasJustMoved() {
			service.MediaPath.RecordFailedClient(s.key.Name, m.state.Record.Identity)
		}
		return true
	case detector.AttemptFailed:
		return true
	}
	return false
}

// MayHaveSizeLimit is false only if AppendSizeClients would list no limited client in direction.
// It reads only the members that have had a sign of one.
func (s *Section) MayHaveSizeLimit(direction forwarder.Direction) bool {
	suspects := &s.sizeSuspects[direction]
	suspects.DeleteFunc(func(m *Member) bool { return m.getSession() == nil || !m.hasSizeLimitSign(direction) })
	return slices.ContainsFunc(suspects.ListValues(), (*Member).IsConnected)
}

// updateSizeSuspects must follow each new session, and each change of its replica.
func (m *Member) updateSizeSuspects() {
	for direction := range forwarder.DirectionCount {
		if suspects := &m.section.sizeSuspects[direction]; m.getSession() != nil && m.hasSizeLimitSign(direction) {
			suspects.Put(m.state.Record.ID, m)
		} else {
			suspects.Delete(m.state.Record.ID)
		}
	}
}

func (m *Member) hasSizeLimitSign(direction forwarder.Direction) bool {
	replica := m.state.Session.Replica
	return replica != nil && replica.Media.SizeLosses[direction].IsSizeLimited ||
		m.stalledSessionTime > m.section.service.MediaPath.GetHandshakeTime()
}

// AppendSizeClients appends the connected clients, with their losses in direction.
func (s *Section) AppendSizeClients(clients []detector.SizeClient, direction forwarder.Direction) []detector.SizeClient {
	for m := range s.members.IterateValues() {
		if !m.IsConnected() {
			continue
		}
		var loss forwarder.SizeLoss
		if replica := m.state.Session.Replica; replica != nil {
			loss = replica.Media.SizeLosses[direction]
		}
		clients = append(clients, detector.SizeClient{
			Identity: m.state.Record.Identity, Address: m.getSession().GetClientAddress(),
			IsLimited: loss.IsSizeLimited || m.hasStalledHandshakes(), HasWorkingVideo: !loss.IsBlocked && m.hasVideo(direction),
		})
	}
	return clients
}

func (m *Member) hasVideo(direction forwarder.Direction) bool {
	switch replica := m.state.Session.Replica; {
	case replica == nil:
		return false
	case direction == forwarder.DirectionUplink:
		return m.state.Record.Publishing.Camera && !replica.Media.IsCameraSilent
	default:
		return slices.ContainsFunc(replica.Media.Tiles, func(tile protocol.TileState) bool { return tile.Paused == "" })
	}
}

// hasStalledHandshakes reports whether the handshakes of two sessions have stalled, since the first of which no
// handshake has completed on this node.
func (m *Member) hasStalledHandshakes() bool {
	return m.stalledSessionTime > m.section.service.MediaPath.GetHandshakeTime() && m.getSession().IsHandshakeStalled()
}
