package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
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

// checkSupersession probes the store on the signs of a later owner, and sends the clients away if that fails.
func (r *ownedRoom) checkSupersession() {
	n, now := r.node, r.node.monitor.GetRunningTime()
	hasSigns, suspicionTime := r.hasSupersessionSigns(), n.renewer.GetSuspicionTime()
	isCheckDue := suspicionTime != 0 && now.Sub(max(r.claimProbe.startTime, suspicionTime)) >= claimCheckInterval
	if isCheckDue || hasSigns && now.Sub(r.claimProbe.startTime) >= probeInterval {
		r.probeClaim()
	}
	if n.storePath.isFailing() && (hasSigns || r.mayHaveRunningPredecessor()) {
		r.redirectMembers()
	}
}

func (r *ownedRoom) probeClaim() {
	if r.roster.GetWriter() == nil || r.claimProbe.isWriting {
		return
	}
	r.claimProbe = claimProbe{startTime: r.node.monitor.GetRunningTime(), isWriting: true}
	r.roster.GetWriter().StageHeader()
	r.roster.GetWriter().RunAfterCommit(func() { r.claimProbe.isWriting = false })
}

// mayBeSuperseded reports whether the room has signs of a later owner, and the store cannot refute them.
func (r *ownedRoom) mayBeSuperseded() bool {
	return r.node.storePath.isFailing() && r.hasSupersessionSigns()
}

// hasSupersessionSigns reports whether a node and a gateway are lost, and the clients' media does not show that the call is here.
func (r *ownedRoom) hasSupersessionSigns() bool {
	n := r.node
	if !n.cluster.MayBePartitioned() {
		return false
	}
	sendingCount, departedCount := 0, 0
	for _, m := range r.members.ListValues() {
		switch {
		case m.isSendingMedia():
			sendingCount++
		case m.departureTime == 0 || m.state.IsLeaving:
		case n.loop.Now().Sub(m.departureTime) < redirectionPeriod:
			return true
		default:
			departedCount++
		}
	}
	// A lost standby that had taken over would have taken the senders, as this node has after its own takeover.
	hasLostStandby := slices.ContainsFunc(r.standbys.ListLinks(), func(link *replication.Link) bool { return link.HasFailed() && link.HasPaths() })
	isCallHere := sendingCount > 0 && (hasLostStandby || r.previousOwner != "")
	isInMajority := n.cluster.ReachesMajority(func(peer *liveness.Peer) bool { return peer.IsUp(detector.StandbyTimeout) })
	if departedCount > sendingCount {
		return !isCallHere || !isInMajority
	}
	return !isCallHere && !isInMajority
}

// mayHaveRunningPredecessor reports whether the clients of an unclaimed room are due to look for its previous owner.
func (r *ownedRoom) mayHaveRunningPredecessor() bool {
	age := r.node.loop.Now().Sub(r.takeoverTime)
	return r.roster.GetWriter() == nil && r.previousOwner != "" && age >= unclaimedDelay && age < 2*unclaimedDelay && r.node.cluster.MayBePartitioned()
}

// redirection is one series of a member's connections that were sent away.
type redirection struct{ firstTime, latestTime eventloop.Time }

func (r *ownedRoom) redirectMembers() {
	now := r.node.loop.Now()
	for _, m := range r.members.ListValues() {
		a, series := m.GetConnection(), m.redirection
		if a == nil {
			continue
		}
		if a.ArrivalTime.Sub(series.latestTime) > redirectionPeriod {
			series = redirection{now, now}
		}
		overtime := series.latestTime.Sub(series.firstTime) - redirectionPeriod
		if now.Sub(a.ArrivalTime) >= min(max(overtime, minRedirectionDelay), maxRedirectionDelay) {
			m.redirection = redirection{series.firstTime, now}
			a.Refuse(room.NewSupersededError())
		}
	}
}

func (m *member) isSendingMedia() bool {
	return m.getSession() != nil && m.getSession().IsPathAlive() && m.getSession().HasInput() && m.getSession().GetUnreachableTime() == 0
}

// updateDeparture sets departureTime when the member's media stops or starts. A client that exits has closed its connection
// by the time that its silence is reported. One that follows a standby waits longer than that before it leaves its gateway.
func (m *member) updateDeparture(wasSending bool) {
	switch {
	case !wasSending && !m.isSendingMedia():
	case !m.isSendingMedia() && !m.state.HasClosedConnection && (m.room.roster.GetWriter() == nil || m.room.hasRecentPeerLoss()):
		m.departureTime = m.room.node.loop.Now()
	default:
		m.departureTime = 0
	}
}

// hasRecentPeerLoss reports whether a standby or another peer has stopped answering within detector.DepartureWindow.
func (r *ownedRoom) hasRecentPeerLoss() bool {
	isJustLost := func(peer *liveness.Peer) bool {
		return peer.IsDown(detector.InquiryDelay) && peer.GetDelay() < detector.DepartureWindow
	}
	return r.node.loop.Now().Sub(r.standbys.GetLossTime()) < detector.DepartureWindow || slices.ContainsFunc(r.node.monitor.ListPeers(), isJustLost)
}

// announceClaim has the gateways tell previousOwner of this node's committed claim, unless it has handed the room over.
func (r *ownedRoom) announceClaim(previousOwner roster.Grant) {
	if r.previousOwner != "" || r.isRecovered {
		envelope := r.newLocationEnvelope()
		envelope.Location.PreviousOwner = previousOwner
		r.node.gateways.SendToAll(envelope)
	}
}
