package room

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// MemberTimeout is how long a member may have neither signalling nor media. A
// longer one survives longer outages, and shows a vanished member for longer.
const MemberTimeout = 30 * time.Second

// checkPresence removes a member that has had neither signalling nor media for MemberTimeout.
func (m *Member) checkPresence() {
	r := m.room
	isOverdue := m.updateAbsence()
	switch {
	case r.writer == nil || r.isFollower():
	case m.state.IsLeaving && m.attachment == nil:
		// The request may have reached an earlier owner, and no client is left to repeat it.
		m.runAfterOwnData(m.stageRequestedLeave)
	// Only the loaded data log tells whether the member has missed a message.
	case isOverdue && !m.isTimeoutPending && r.data.isOpen:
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

// updateAbsence reports whether the member's absence exceeds MemberTimeout.
func (m *Member) updateAbsence() (isOverdue bool) {
	r := m.room
	now := r.service.config.GetRunningTime()
	m.updateWitness(now)
	if m.attachment != nil || m.media.IsConnected() || m.mayAwaitLostGateway() || m.mayAwaitSaturatedGateway() ||
		m.mayAwaitPartition() {
		m.presenceTime = now
	}
	r.service.config.SettleOutage()
	m.setAbsence(now.Sub(m.presenceTime))
	return m.state.AbsenceDuration > MemberTimeout && (r.writer == nil || !r.writer.IsInUpgradeGrace(m.state.Record.ID, r.service.config.GetGeneration().UpgradeTime))
}

// mayAwaitLostGateway reports whether the member has no media, and its last gateway has fallen silent or exited
// while it was connected there.
// The member may reach no other, and that one cannot report its resumes.
func (m *Member) mayAwaitLostGateway() bool {
	service := m.room.service
	if m.state.GatewayAddress == "" || !m.state.Record.IsSignallingOnly || m.state.HasClosedConnection {
		return false
	}
	link := service.config.Gateways.Get(m.state.GatewayAddress)
	if link == nil {
		// The gateway was lost before this node started, or has been forgotten.
		return m.room.loop.Now().Sub(service.startTime) < gatewaylink.Memory
	}
	return link.IsSilent() && link.GetSilence() < gatewaylink.Memory
}

// mayAwaitSaturatedGateway reports whether the member's last gateway may be too slow to serve its resume.
func (m *Member) mayAwaitSaturatedGateway() bool {
	link := m.room.service.config.Gateways.Get(m.state.GatewayAddress)
	return link != nil && link.IsSaturated() && !link.IsSilent()
}

// mayAwaitPartition reports whether the member may be beyond a partition between regions. That includes a member of
// any region that a gateway and another owner on that side serve. A further section judges that for its own members.
func (m *Member) mayAwaitPartition() bool {
	r, config := m.room, &m.room.service.config
	if m.state.Record.Region == "" || config.GetPartitionAge() == 0 {
		return false
	}
	witnessTime := r.witnessTime
	if link := config.Gateways.Get(m.state.GatewayAddress); link == nil || link.IsSilent() {
		// This member may have a new session through that gateway, although the others have stayed.
		witnessTime = 0
	}
	return config.IsRegionCutOff(m.state.Record.Region) || m.isLocal() && r.host.MayHaveCutOffOwner(witnessTime)
}

// updateWitness notes an attached member whose media this owner has had on one session since before a partition
// between regions. A takeover on the other side would have nominated another path to that member.
func (m *Member) updateWitness(now eventloop.RunningTime) {
	if !m.isLocal() || !m.media.IsConnected() || m.connectedSessionID != m.state.Session.ID {
		m.connectedSessionID, m.connectedTime = m.state.Session.ID, now
	} else if age := m.room.service.config.GetPartitionAge(); age != 0 && m.attachment != nil && now.Sub(m.connectedTime) > age {
		m.room.witnessTime = now
	}
}

// setAbsence replicates duration, so that a takeover does not restart the timeout.
func (m *Member) setAbsence(duration time.Duration) {
	if previous := m.state.AbsenceDuration; duration != previous {
		m.state.AbsenceDuration = duration
		m.MarkChanged(duration < previous)
	}
}

// recordPresence restarts the timeout.
func (m *Member) recordPresence() {
	m.presenceTime = m.room.service.config.GetRunningTime()
	m.setAbsence(0)
}

func (m *Member) setConnectionClosed(isClosed bool) {
	if m.state.HasClosedConnection != isClosed {
		m.state.HasClosedConnection = isClosed
		m.MarkChanged(true)
	}
	if isClosed {
		m.media.HandleDetach()
	}
}

// CreditOutage lowers every member's absence by credit.
func (r *Room) CreditOutage(credit time.Duration) {
	now := r.service.config.GetRunningTime()
	for m := range r.members.IterateValues() {
		m.presenceTime = min(now, m.presenceTime.Add(credit))
	}
}

// HandleResumeAttempt restarts the timeout of a member whose gateway cannot reach this node.
func (r *Room) HandleResumeAttempt(attempt *wire.ResumeAttempt) {
	if m := r.members.Get(attempt.MemberID); m != nil && m.state.Record.RequestID == attempt.RequestID {
		m.state.GatewayAddress = ""
		m.recordPresence()
	}
}
