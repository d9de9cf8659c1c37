package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

func (m *meeting) describeNewcomersJoin() string {
	return describeJoin(m.joinWithToken(m.SignToken(m.NewClient(room).Claims), ""))
}

func TestOutageOfTheStoreDoesNotEndAMeeting(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.runHostCommands(command{Action: protocol.ActionLock})
	m.IsStoreDown = true
	m.host.Leave()
	m.Loop.RunFor(roster.MeetingTimeout + 5*time.Second)
	m.IsStoreDown = false
	m.WaitUntil(5*time.Second, "the host has left", func() bool { return m.host.HasLeft })
	checkEqual(t, "IsLocked", true, m.readRoomState().IsLocked)
	checkEqual(t, "the join after the outage", "room-locked", m.describeNewcomersJoin())
	m.Loop.RunFor(roster.MeetingTimeout)
	checkEqual(t, "the join after the timeout", "admitted", m.describeNewcomersJoin())
}

func TestPartitionOfTheNodesFromTheStoreDoesNotEndAMeeting(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.runHostCommands(command{Action: protocol.ActionLock})
	for _, node := range m.Nodes {
		node.IsStoreBlocked = true
	}
	m.Loop.RunFor(roster.MeetingTimeout + time.Minute)
	m.host.Leave()
	m.Loop.RunFor(500 * time.Millisecond)
	for _, node := range m.Nodes {
		node.IsStoreBlocked = false
	}
	m.WaitUntil(15*time.Second, "the host has left", func() bool { return m.host.HasLeft })
	m.Loop.RunFor(10 * time.Second)
	checkEqual(t, "IsLocked", true, m.readRoomState().IsLocked)
	checkEqual(t, "the join after the partition", "room-locked", m.describeNewcomersJoin())
	m.Loop.RunFor(roster.MeetingTimeout)
	checkEqual(t, "the join after the timeout", "admitted", m.describeNewcomersJoin())
}

func TestSkewOfAClockMovesTheEndOfAMeetingByUnderAMinute(t *testing.T) {
	t.Parallel()
	// Each pair is the offset of the nodes' clocks before and after the leave.
	for _, offsets := range [][2]time.Duration{{0, time.Hour}, {-time.Hour, 0}, {time.Hour, 0}} {
		m := startMeeting(t, 0, 0)
		m.runHostCommands(command{Action: protocol.ActionLock})
		stepClocks := func(step time.Duration) {
			for _, node := range m.Nodes {
				node.StepClock(step)
			}
		}
		stepClocks(offsets[0])
		m.leaveRoom(m.host)
		stepClocks(offsets[1] - offsets[0])
		m.Loop.RunFor(roster.MeetingTimeout - time.Minute)
		checkEqual(t, "IsLocked before the timeout", true, m.readRoomState().IsLocked)
		checkEqual(t, "the join before the timeout", "room-locked", m.describeNewcomersJoin())
		m.Loop.RunFor(2 * time.Minute)
		checkEqual(t, "IsLocked after the timeout", false, m.readRoomState().IsLocked)
		checkEqual(t, "the join after the timeout", "admitted", m.describeNewcomersJoin())
	}
}
