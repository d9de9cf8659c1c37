package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// expireLog lets the present changes leave the log of the room of member.
func expireLog(c *cluster, member *client) {
	c.Loop.RunFor(roster.Retention + time.Minute)
	// The log keeps the change before the first whose webhook is outstanding.
	for _, isOn := range []bool{false, true} {
		member.Publish(protocol.Publishing{Camera: isOn})
		c.Loop.RunFor(time.Second)
	}
	c.WaitUntil(0, "the log has only those updates", func() bool { return len(c.ReadRoster(room).Changes) == 2 })
}

func TestRemovedMemberLearnsItsReasonAfterTheLogHasExpired(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	members := c.StartRoom(room, 2)
	members[0].IsOffline = true
	checkOperationCode(t, c, "remove", members[0], "")
	expireLog(c, members[1])
	members[0].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkLeaveReason(t, members[0], protocol.LeaveRemoved)
}

func TestJoinThatIsRepeatedAfterTheLogHasExpiredAddsNoMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	former := joinAndLeaveWithLongToken(c)
	expireLog(c, member)
	checkRepeatedJoinHasLeft(t, c, former)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	expireLog(c, member)
	checkRepeatedJoinHasLeft(t, c, former)
}

func TestJoinThatIsRepeatedAfterItsRoomWasDeletedAddsNoMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := joinAndLeaveWithLongToken(c)
	c.Loop.RunFor(3 * roster.Retention)
	checkRepeatedJoinHasLeft(t, c, former)
}

func TestJoinThatIsRepeatedInALaterMeetingOfATrimmedRoomAddsNoMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	removed, former := c.StartRoom(room, 1)[0], joinAndLeaveWithLongToken(c)
	checkOperationCode(t, c, "remove", removed, "")
	c.WaitUntil(2*roster.Retention, "the room is trimmed", func() bool { return c.ReadHeader(room).TrimmedVersion != 0 })
	c.StartRoom(room, 1)
	checkRepeatedJoinHasLeft(t, c, former)
}

func TestArchivedJoinThatIsRepeatedAfterATakeoverAddsNoMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := joinAndLeaveWithLongToken(c)
	c.Loop.RunFor(2 * roster.Retention)
	c.StartRoom(room, 1)
	killRoomOwner(c)
	c.Loop.RunFor(3 * time.Second)
	checkRepeatedJoinHasLeft(t, c, former)
}

func TestJoinWaitsForTheArchivedJoinsThroughAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	killRoomOwner(c)
	c.Loop.RunFor(3 * time.Second)
	c.IsStoreDown = true
	newcomers := []*client{c.NewClient(room).Start(), c.NewClient(room).Start()}
	c.Loop.RunFor(5 * time.Second)
	c.IsStoreDown = false
	for _, newcomer := range newcomers {
		c.WaitUntil(2*time.Second, "the newcomer has joined", newcomer.IsConfirmed)
	}
}

func TestJoinThatIsDisplacedFromTheArchiveAddsNoMember(t *testing.T) {
	expectedfailure.Mark(t, "a bucket of rooms keeps only its last 256 joins")
	c := controltest.New(t, controltest.Options{})
	former := joinAndLeaveWithLongToken(c)
	for range 256 {
		joinAndLeaveWithLongToken(c)
	}
	c.Loop.RunFor(2 * roster.Retention)
	checkRepeatedJoinHasLeft(t, c, former)
}

func joinAndLeaveWithLongToken(c *cluster) *client {
	former := c.NewClient(room)
	former.AccessToken, _ = c.Keyring.SignAccessTokenAt(former.Claims, c.GetWallTime(), c.GetWallTime().Add(time.Hour))
	c.WaitUntil(time.Second, "the member has joined", former.Start().IsConfirmed)
	former.Leave()
	return former
}

func checkRepeatedJoinHasLeft(t *testing.T, c *cluster, former *client) {
	t.Helper()
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Join: &former.Join})
	c.Loop.RunFor(time.Second)
	if answer := socket.Received[0]; answer.Error == nil || answer.Error.Code != protocol.ErrorLeft || answer.Error.LeaveReason != protocol.LeaveRequested {
		t.Errorf("the repeated join got %s, expected left with the reason requested", answer.Encode())
	}
}
