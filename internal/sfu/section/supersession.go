package section

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// An owner that a partition has cut off from the store is not told of its successor. On the signs of one, it sends
// its clients to other gateways, so that the call gathers on the store's side. A wrong guess costs a reconnection.
const (
	// redirectionPeriod is how long one client's departure counts as a sign. It covers several gateways.
	redirectionPeriod = 10 * time.Second
	// A room that stays unclaimed sends its clients away from unclaimedDelay after
	// the takeover, for as long again, since the previous owner may run and reach the store.
	unclaimedDelay = 4 * time.Second
	// A client that returns keeps its connection for minRedirectionDelay. Once it has
	// tried for redirectionPeriod, that time doubles with each return, up to maxRedirectionDelay.
	minRedirectionDelay, maxRedirectionDelay = 400 * time.Millisecond, 30 * time.Second
	// An owner writes its header to learn of a claim: each probeInterval while it
	// sees those signs, and otherwise each claimCheckInterval of a possible partition.
	probeInterval, claimCheckInterval = time.Second, 10 * time.Second
)

// claimProbe is the state of those writes.
type claimProbe struct {
	// startTime is that of the latest, on the monitor's running clock.
	startTime eventloop.RunningTime
	isWriting bool
}

// CheckSupersession probes the store on the signs of a later owner, and sends the clients away if that fails.
func (s *Section) CheckSupersession() {
	service, now := s.service, s.service.Monitor.GetRunningTime()
	hasSigns, suspicionTime := s.hasSupersessionSigns(), service.GetSuspicionTime()
	isCheckDue := suspicionTime != 0 && now.Sub(max(s.claimProbe.startTime, suspicionTime)) >= claimCheckInterval
	if isCheckDue || hasSigns && now.Sub(s.claimProbe.startTime) >= probeInterval {
		s.probeClaim()
	}
	if service.IsStoreFailing() && (hasSigns || s.mayHaveRunningPredecessor()) {
		s.redirectMembers()
	}
}

func (s *Section) probeClaim() {
	if s.roster.GetWriter() == nil || s.claimProbe.isWriting {
		return
	}
	s.claimProbe = claimProbe{startTime: s.service.Monitor.GetRunningTime(), isWriting: true}
	s.roster.GetWriter().StageHeader()
	s.roster.GetWriter().RunAfterCommit(func() { s.claimProbe.isWriting = false })
}

// mayBeSuperseded reports whether the room has signs of a later owner, and the store cannot refute them.
func (s *Section) mayBeSuperseded() bool {
	return s.service.IsStoreFailing() && s.hasSupersessionSigns()
}

// hasSupersessionSigns reports whether a node and a gateway are lost, and the clients' media does not show that the
// call is here.
func (s *Section) hasSupersessionSigns() bool {
	service := s.service
	if !service.Cluster.MayBePartitioned() {
		return false
	}
	sendingCount, departedCount := 0, 0
	for _, m := range s.members.ListValues() {
		switch {
		case m.isSendingMedia():
			sendingCount++
		case m.departureTime == 0 || m.state.IsLeaving:
		case service.Loop.Now().Sub(m.departureTime) < redirectionPeriod:
			return true
		default:
			departedCount++
		}
	}
	// A lost standby that had taken over would have taken the senders, as this node has after its own takeover.
	hasLostStandby := slices.ContainsFunc(s.standbys.ListLinks(), func(link *replication.Link) bool {
		return link.HasFailed() && link.HasPaths()
	})
	isCallHere := sendingCount > 0 && (hasLostStandby || s.takeover.PreviousOwner != "")
	isInMajority := service.Cluster.ReachesMajority(func(peer *liveness.Peer) bool {
		return peer.IsUp(detector.StandbyTimeout)
	})
	if departedCount > sendingCount {
		return !isCallHere || !isInMajority
	}
	return !isCallHere && !isInMajority
}

// mayHaveRunningPredecessor reports whether the clients of an unclaimed room are due to look for its previous owner.
func (s *Section) mayHaveRunningPredecessor() bool {
	age := s.loop.Now().Sub(s.takeover.Time)
	return s.roster.GetWriter() == nil && s.takeover.PreviousOwner != "" && age >= unclaimedDelay &&
		age < 2*unclaimedDelay && s.service.Cluster.MayBePartitioned()
}

// redirection is one series of a member's connections that were sent away.
type redirection struct{ firstTime, latestTime eventloop.Time }

func (s *Section) redirectMembers() {
	now := s.loop.Now()
	for _, m := range s.members.ListValues() {
		a, series := m.entry.GetConnection(), m.redirection
		if a == nil {
			continue
		}
		if a.ArrivalTime.Sub(series.latestTime) > redirectionPeriod {
			series = redirection{now, now}
		}
		overtime := series.latestTime.Sub(series.firstTime) - redirectionPeriod
		if now.Sub(a.ArrivalTime) >= min(max(overtime, minRedirectionDelay), maxRedirectionDelay) {
			m.redirection = redirection{series.firstTime, now}
			a.Refuse(wire.NewSupersededError())
		}
	}
}

func (m *Member) isSendingMedia() bool {
	return m.getSession() != nil && m.getSession().IsPathAlive() && m.getSession().HasInput() &&
		m.getSession().GetUnreachableTime() == 0
}

// updateDeparture sets departureTime when the member's media stops or starts. A client that exits has closed its connection
// by the time that its silence is reported. One that follows a standby waits longer than that before it leaves its gateway.
func (m *Member) updateDeparture(wasSending bool) {
	switch {
	case !wasSending && !m.isSendingMedia():
	case !m.isSendingMedia() && !m.state.HasClosedConnection &&
		(m.section.roster.GetWriter() == nil || m.section.hasRecentPeerLoss()):
		m.departureTime = m.section.loop.Now()
	default:
		m.departureTime = 0
	}
}

// hasRecentPeerLoss reports whether a standby or another peer has stopped answering within detector.DepartureWindow.
func (s *Section) hasRecentPeerLoss() bool {
	isJustLost := func(peer *liveness.Peer) bool {
		return peer.IsDown(detector.InquiryDelay) && peer.GetDelay() < detector.DepartureWindow
	}
	return s.loop.Now().Sub(s.standbys.GetLossTime()) < detector.DepartureWindow ||
		slices.ContainsFunc(s.service.Monitor.ListPeers(), isJustLost)
}
