package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestUnreportedRoomEnds(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	image := c.Database.Clone()
	member.Leave()
	// Every copy expires.
	c.Loop.RunFor(roster.Retention + 30*time.Second)
	loseStore(c, image)
	c.WaitUntil(time.Second, "the room has ended", func() bool { return len(c.ReadRoster(room).Members) == 0 })
	if version := c.ReadRoster(room).Version; version <= member.RosterVersion {
		t.Fatalf("the room has version %d, expected more than the %d of the lost leave", version, member.RosterVersion)
	}
}

func TestScanLeavesRoomOfUnreachableOwner(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, holders := c.StartRoom(room, 2), c.Nodes
	for range 3 {
		c.AddNode().RefusedPeers = holders
	}
	c.Loop.RunFor(3 * time.Minute)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

// checkTimeoutAfterOwnerFailure pauses the owner delay after its only client has exited.
func checkTimeoutAfterOwnerFailure(t *testing.T, delay time.Duration) {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	owner, _ := c.GetRoles(room)
	member.Disconnect()
	member.IsOffline = true
	c.Loop.RunFor(delay)
	owner.SetPaused(true)
	c.WaitUntil(45*time.Second, "the member has timed out", func() bool { return len(c.ReadRoster(room).Members) == 0 })
}

func TestOnlyMemberTimesOutIfTheOwnerFailsSilentlyAfterItsClient(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{750 * time.Millisecond, time.Second, 3 * time.Second, 20 * time.Second} {
		checkTimeoutAfterOwnerFailure(t, delay)
	}
}

// Without another call, the owner receives no datagram by the time that its worker reports the clients as unreachable.
func TestMembersTimeOutIfTheOwnerFailsSilentlyAfterAllItsClients(t *testing.T) {
	t.Parallel()
	for _, closeDelay := range []time.Duration{0, 2 * time.Second} {
		t.Run(closeDelay.String(), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			members := c.StartRoom(room, 5)
			c.Loop.RunFor(5 * time.Second)
			owner, _ := c.GetRoles(room)
			for _, member := range members {
				member.IsOffline = true
				c.Loop.RunAfter(closeDelay, member.Disconnect)
			}
			c.Loop.RunFor(closeDelay + time.Second)
			owner.SetPaused(true)
			c.WaitUntil(45*time.Second, "the members have timed out", func() bool { return len(c.ReadRoster(room).Members) == 0 })
		})
	}
}

// checkTimeoutAfterJointFailure takes the only client offline, pauses the owner, and calls applyFault.
// A healthy owner removes that member after about 45 s: the gateway's idle timeout of 15 s, and then the member's 30 s.
func checkTimeoutAfterJointFailure(t *testing.T, applyFault func(*client)) {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	member.IsOffline = true
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	applyFault(member)
	c.WaitUntil(time.Minute, "the member has timed out", func() bool { return len(c.ReadRoster(room).Members) == 0 })
}

// The gateway still has the client's connection, and so requests a new owner.
func TestOnlyMemberTimesOutIfItsClientFailsSilentlyWithTheOwner(t *testing.T) {
	t.Parallel()
	checkTimeoutAfterJointFailure(t, func(*client) {})
}

func TestOnlyMemberTimesOutIfItsConnectionEndsAsTheOwnerFails(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*client){
		"client exits":  (*client).Disconnect,
		"gateway hangs": func(member *client) { member.GetGateway().SetPaused(true) },
	} {
		t.Run(name, func(t *testing.T) {
			expectedfailure.Mark(t, "the standbys cannot tell that from a partition, and no gateway requests an owner, so only the scan recovers the room")
			checkTimeoutAfterJointFailure(t, applyFault)
		})
	}
}

func TestOnlyMemberTimesOutIfTheOwnerFailsBeforeItReportsTheMediaStopped(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the standbys cannot tell that from a partition of a call without signalling")
	checkTimeoutAfterOwnerFailure(t, 100*time.Millisecond)
}

// startRoomWithoutSignalling returns two clients whose WebSockets closed 2 s ago.
func startRoomWithoutSignalling(c *controltest.Cluster, isOffline bool) []*controltest.Client {
	members := c.StartRoom(room, 2)
	c.Loop.RunFor(5 * time.Second)
	for _, member := range members {
		member.Disconnect()
		member.IsSignallingBlocked, member.IsOffline = true, isOffline
	}
	c.Loop.RunFor(2 * time.Second)
	return members
}

func TestCallWithoutSignallingIsTakenOverWithoutTheStore(t *testing.T) {
	t.Parallel()
	for _, wasOffline := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{NodeCount: 2, GatewayCount: 2})
		members := startRoomWithoutSignalling(c, wasOffline)
		owner, standby := c.GetRoles(room)
		c.IsStoreDown, members[0].IsOffline = true, false
		owner.Kill()
		c.Gateways[0].Kill()
		c.WaitUntil(time.Second, "the standby sends the media", func() bool { return members[0].GetMediaNode() == standby })
	}
}

func TestCallWithoutSignallingIsNotTakenOverUntilAClientAnswers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	for _, member := range startRoomWithoutSignalling(c, false) {
		member.IsOffline = true
	}
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	if c.Loop.RunFor(2 * time.Second); c.CountTakeovers() != 0 {
		t.Fatalf("the takeover count is %d, expected 0", c.CountTakeovers())
	}
}
