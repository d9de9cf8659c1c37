package section

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
)

// A sender whose own link is out cannot be heard in a new term. The owner proves instead that the link is
// still out, so that its listeners rejoin only if it returns and its media does not follow in time.
const (
	// absenceCheckInterval is every second tick. A link that has returned shows within its round trip plus
	// absenceMargin, and sooner by the client's own checks. A longer margin leaves a takeover less time before a rejoin.
	absenceCheckInterval, absenceMargin = 90 * time.Millisecond, 120 * time.Millisecond
	// connectionMargin replaces both for a client that has not connected, and whose first check follows its answer.
	connectionMargin = 200 * time.Millisecond
	// maxCheckGap between two checks, as in a stall of this node, restarts the proof.
	maxCheckGap = 200 * time.Millisecond
	// A member is unresponsive once its checks have been unanswered for its round trip plus unresponsiveMargin.
	unresponsiveMargin = 300 * time.Millisecond
	// For returnMemory after a member's return, a further outage is not proven, since the listeners' gaps around it
	// would add up.
	returnMemory = 30 * time.Second
)

// absenceProof is what the probes of one offline member have shown.
type absenceProof struct {
	// provenTime is until when its link is known to have been out, and returnTime when a packet last ended that, or 0.
	provenTime, returnTime eventloop.Time
	// The session with sessionID has been checked from startTime, unless that is 0, until checkTime.
	sessionID            uint64
	startTime, checkTime eventloop.Time
	// isUnresponsive is beacon.Sender.IsUnresponsive.
	isUnresponsive bool
}

func (m *Member) hasJustReturned() bool {
	return m.absence.returnTime != 0 && m.section.loop.Now().Sub(m.absence.returnTime) < returnMemory
}

// isReturnAwaited reports whether watermarks may rest on the member's absence. Its media is then
// expected even if a gateway closes its connection, which would otherwise suggest a closed browser.
func (m *Member) isReturnAwaited() bool {
	return m.absence.provenTime != 0 && !m.state.IsLeaving && (m.absence.startTime != 0 || m.hasJustReturned())
}

// isAbsenceProvable reports whether the member is offline through its own link, and would reach this node if that returned.
func (m *Member) isAbsenceProvable() bool {
	switch current := m.getSession(); {
	case current == nil || m.hasJustReturned() || !m.hasOwnOutage() || !m.isMediaExpected() && !m.isReturnAwaited():
		return false
	case m.state.Session.Replica == nil:
		// A client that has answered the offer keeps checking this node.
		return m.state.Session.RemoteFingerprint != "" && m.isAttached()
	default:
		return m.state.Session.Replica.Media.IsOffline
	}
}

// isAttachedWithoutMedia reports whether a gateway routes the member to this node, which has its keys and gets none
// of its media.
func (m *Member) isAttachedWithoutMedia() bool {
	current := m.getSession()
	return m.isAttached() && current != nil && m.state.Session.Replica != nil && (!current.HasInput() || current.IsOffline())
}

func (m *Member) probeAbsence() {
	proof, now := &m.absence, m.section.loop.Now()
	proof.isUnresponsive = proof.isUnresponsive && m.isAttachedWithoutMedia()
	if !m.isAbsenceProvable() {
		proof.startTime = 0
		if m.isAttachedWithoutMedia() && now.Sub(m.getSession().GetStartTime()) >= unresponsiveMargin/2 {
			m.section.service.Workers.SendCommand(mediaplane.ProbeAbsence{Key: session.NewKey(m.section.key, m.state)})
		}
		return
	}
	if proof.sessionID != m.state.Session.ID {
		proof.sessionID, proof.startTime, proof.checkTime = m.state.Session.ID, 0, 0
	}
	m.section.service.Workers.SendCommand(mediaplane.ProbeAbsence{
		Key: session.NewKey(m.section.key, m.state), IsForProof: true,
		SendsCheck: now.Sub(proof.checkTime) >= absenceCheckInterval,
	})
}

// HandleAbsenceProbe takes the worker's answer to a mediaplane.ProbeAbsence.
func (m *Member) HandleAbsenceProbe(result mediaplane.AbsenceProbed) {
	proof, replica := &m.absence, m.state.Session.Replica
	delay := connectionMargin
	if replica != nil {
		delay = replica.Media.RTT + absenceMargin
		proof.isUnresponsive = result.UnansweredTime != 0 &&
			result.Time.Sub(result.UnansweredTime) >= replica.Media.RTT+unresponsiveMargin
	}
	if !result.IsForProof {
		return
	}
	if result.Time.Sub(proof.checkTime) > maxCheckGap {
		proof.startTime = 0
	}
	switch {
	case result.ReceiveTime != 0 &&
		(replica == nil || result.ReceiveTime >= cmp.Or(proof.startTime, result.Time.Add(-delay))):
		proof.returnTime, proof.startTime = result.Time, 0
	case !m.isAbsenceProvable():
		proof.startTime = 0
	case result.IsChecked || replica == nil:
		proof.startTime, proof.checkTime = cmp.Or(proof.startTime, result.Time), result.Time
	}
	if provenTime := result.Time.Add(-delay); proof.startTime != 0 && provenTime >= proof.startTime {
		proof.provenTime = provenTime
	}
}
