package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// sendJoinAttempt returns the code of the answer, or "" for a Joined.
func (m *meeting) sendJoinAttempt(token string, attempt uint32) protocol.ErrorCode {
	socket := m.Dial(m.Gateways[0])
	socket.Send(protocol.ClientMessage{Join: &protocol.Join{Token: token, RequestID: "request", Attempt: attempt, IsSignallingOnly: true}})
	m.Loop.RunFor(500 * time.Millisecond)
	if err := socket.Received[0].Error; err != nil {
		return err.Code
	}
	return ""
}

func TestRefusalOfAJoinCoversItsEarlierAttempts(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	token := m.SignToken(m.NewClient(room).Claims)
	m.runHostCommands(command{Action: protocol.ActionLock})
	checkEqual(t, "attempt 2", protocol.ErrorRoomLocked, m.sendJoinAttempt(token, 2))
	checkEqual(t, "attempt 3", protocol.ErrorRoomLocked, m.sendJoinAttempt(token, 3))
	m.runHostCommands(command{Action: protocol.ActionUnlock})
	m.killOwner()
	checkEqual(t, "the delayed attempt 2", protocol.ErrorStaleAttempt, m.sendJoinAttempt(token, 2))
	checkEqual(t, "attempt 4", "", m.sendJoinAttempt(token, 4))
}

func TestRefusalOfAnExpiredTokenCoversTheEarlierAttempts(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	claims := m.NewClient(room).Claims
	token, _ := m.Keyring.SignAccessTokenAt(claims, m.GetWallTime(), m.GetWallTime().Add(time.Second))
	m.Loop.RunFor(2 * time.Second)
	checkEqual(t, "attempt 2", protocol.ErrorTokenExpired, m.sendJoinAttempt(token, 2))
	// The owner gets a valid token from an attempt that has passed its gateway before the expiry.
	checkEqual(t, "the delayed attempt 1", protocol.ErrorStaleAttempt, m.sendJoinAttempt(m.SignToken(claims), 1))
}
