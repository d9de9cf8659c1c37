package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// unservedTimeout is how long only other nodes must have had a gateway before a node gives them its
// rooms. A shorter one would move rooms when all gateways restart, and reach one node before another.
const unservedTimeout = 3 * time.Second

// outageCreditFactor is the multiple of an outage's duration that does not count as absence. The excess over 1 is the time to reconnect.
const outageCreditFactor = 2

// checkPresence removes a member that has had neither signalling nor media for memberTimeout.
func (m *member) checkPresence() {
	r := m.room
	isOverdue := m.updateAbsence()
	switch {
	case r.writer == nil:
	case m.state.IsLeaving && m.attachment == nil:
		// The request may have reached an earlier owner, and no client is left to repeat it.
		m.runAfterOwnData(m.stageRequestedLeave)
	case isOverdue && !m.isTimeoutPending:
		// A staged leave cannot be withdrawn, and an idle node may not have noticed that the store is down.
		m.isTimeoutPending = true
		r.writer.StageHeader()
		r.writer.RunAfterCommit(func() {
			if m.isTimeoutPending = false; m.updateAbsence() {
				r.writer.StageLeave(m.state.Record.ID, protocol.LeaveTimeout)
			}
		})
	}
}

// updateAbsence reports whether the member's absence exceeds memberTimeout.
func (m *member) updateAbsence() (isOverdue bool) {
	r := m.room
	now := r.node.monitor.GetRunningTime()
	if m.attachment != nil || m.getSession() != nil && m.getSession().IsPathAlive() || m.mayAwaitLostGateway() || m.mayAwaitSaturatedGateway() {
		m.presenceTime = now
	}
	r.node.creditOutage(0)
	m.setAbsence(now.Sub(m.presenceTime))
	return m.state.AbsenceDuration > memberTimeout && (r.writer == nil || !r.writer.IsInUpgradeGrace(m.state.Record.ID))
}

// creditOutage lowers every member's absence for the store's latest outage, or for gatewayOutage without a gateway. A client may be
// unable to resume meanwhile. Restarting its timeout would keep a client that has exited for as long as short outages recur.
func (n *Node) creditOutage(gatewayOutage time.Duration) {
	credit := outageCreditFactor * max(n.store.outageDuration, gatewayOutage)
	if n.store.outageDuration = 0; credit == 0 {
		return
	}
	now := n.monitor.GetRunningTime()
	for _, r := range n.rooms.ListValues() {
		for _, m := range r.members.ListValues() {
			m.presenceTime = min(now, m.presenceTime.Add(credit))
		}
	}
}

// mayAwaitLostGateway reports whether the member has no media, and its last gateway has fallen silent or exited while it was connected there.
// The member may reach no other, and that one cannot report its resumes.
func (m *member) mayAwaitLostGateway() bool {
	n := m.room.node
	if m.state.GatewayAddress == "" || !m.state.Record.IsSignallingOnly || m.state.HasClosedConnection {
		return false
	}
	link := n.gateways.Get(m.state.GatewayAddress)
	if link == nil {
		// The gateway was lost before this node started, or has been forgotten.
		return n.loop.Now().Sub(n.startTime) < gatewaylink.Memory
	}
	return link.IsSilent() && link.GetSilence() < gatewaylink.Memory
}

// mayAwaitSaturatedGateway reports whether the member's last gateway may be too slow to serve its resume.
func (m *member) mayAwaitSaturatedGateway() bool {
	link := m.room.node.gateways.Get(m.state.GatewayAddress)
	return link != nil && link.IsSaturated() && !link.IsSilent()
}

// setAbsence replicates duration, so that a takeover does not restart the timeout.
func (m *member) setAbsence(duration time.Duration) {
	if previous := m.state.AbsenceDuration; duration != previous {
		m.state.AbsenceDuration = duration
		m.markChanged(duration < previous)
	}
}

// recordPresence restarts the timeout.
func (m *member) recordPresence() {
	m.presenceTime = m.room.node.monitor.GetRunningTime()
	m.setAbsence(0)
}

func (m *member) setConnectionClosed(isClosed bool) {
	if m.state.HasClosedConnection != isClosed {
		m.state.HasClosedConnection = isClosed
		m.markChanged(true)
	}
	if s := m.getSession(); isClosed && s != nil && s.GetWithheldReplica() != nil {
		m.handleReplica(s.GetWithheldReplica())
	}
}

func (m *member) hasQuit() bool { return hasClientQuit(&m.state) }

// hasClientQuit reports whether the client has closed its connection and sends no media, as a closed browser does.
// One whose link is out cannot close its connection.
func hasClientQuit(state *wire.MemberState) bool {
	replica := state.Session.Replica
	return state.HasClosedConnection && (replica == nil || replica.Media.IsUnreachable)
}

func (n *Node) handleResumeAttempt(envelope *wire.Envelope) {
	attempt := envelope.ResumeAttempt
	if attempt.OwnerAddress != n.self.Address {
		n.send(attempt.OwnerAddress, envelope)
	} else if r := n.rooms.Get(attempt.Room); r != nil {
		if m := r.members.Get(attempt.MemberID); m != nil && m.state.Record.RequestID == attempt.RequestID {
			m.state.GatewayAddress = ""
			m.recordPresence()
		}
	}
}

// moveUnservedRooms gives up the rooms of a node that no gateway reaches, to standbys that one does.
func (n *Node) moveUnservedRooms() {
	now, hasGateway := n.monitor.GetRunningTime(), n.gateways.HasWorkingLink()
	var gatewayOutage time.Duration
	if !hasGateway {
		gatewayOutage, n.gatewayLossTime = min(now.Sub(n.gatewayLossTime), detector.MaxSlotPeriod+detector.GatewayDelay), now
	}
	n.creditOutage(gatewayOutage)
	isUnserved := false
	for _, peer := range n.monitor.ListPeers() {
		isUnserved = isUnserved || !hasGateway && peer.Load.HasGateway && peer.IsUp(detector.StandbyTimeout)
	}
	if !isUnserved {
		n.servedTime = now
	}
	if !n.isUnserved() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if r.move == nil && r.standbys.GetMoveTarget() != nil {
			r.move = &move{startTime: n.loop.Now()}
		}
	}
}

func (n *Node) isUnserved() bool {
	return n.servedTime != 0 && n.monitor.GetRunningTime().Sub(n.servedTime) >= unservedTimeout
}
