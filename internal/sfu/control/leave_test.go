package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// killWithUnsentReplication kills owner, and discards what it has sent to the blocked standbys.
func killWithUnsentReplication(owner *process, standbys []*process) {
	for _, standby := range standbys {
		owner.ResetConnection(standby)
	}
	owner.SetBlockedPeers()
	owner.Kill()
}

func TestNewOwnerWithoutStoreConfirmsNoResumeAfterAnAnnouncedLeave(t *testing.T) {
	t.Parallel()
	for _, reason := range []protocol.LeaveReason{protocol.LeaveRequested, protocol.LeaveReplaced, protocol.LeaveTimeout} {
		for _, isBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, standbys blocked %t", reason, isBlocked), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				clients := startMixedRoom(c, 2)
				observer, leaving := clients[0], clients[len(clients)-1]
				owner, _ := c.GetRoles(room)
				standbys, version := c.ListStandbys(room), observer.RosterVersion
				switch reason {
				case protocol.LeaveRequested:
					leaving.Leave()
				case protocol.LeaveReplaced:
					reloaded := c.NewClient(room)
					reloaded.Claims.Identity, reloaded.Join.RequestID = leaving.Claims.Identity, "reloaded"
					reloaded.Start()
				default:
					leaving.IsOffline = true
					leaving.Disconnect()
					c.Loop.RunFor(29900 * time.Millisecond)
				}
				if isBlocked {
					owner.SetBlockedPeers(standbys...)
				}
				for endTime := c.Loop.Now().Add(1200 * time.Millisecond); c.Loop.Now() < endTime && observer.RosterVersion == version; {
					c.Loop.RunFor(time.Millisecond)
				}
				c.IsStoreDown = true
				killWithUnsentReplication(owner, standbys)
				c.Loop.RunFor(2 * time.Second)
				checkTakeoverCount(t, c, 1)
				c.Loop.RunAfter(3*time.Second, func() { c.IsStoreDown = false })
				if !isBlocked || leaving.HasLeft || observer.RosterVersion > version {
					checkResumeIsNotConfirmed(t, c, observer.GetGateway(), leaving)
				}
				c.WaitUntil(40*time.Second, "the leave is announced", func() bool { return observer.RosterVersion > version })
				checkResumeIsNotConfirmed(t, c, observer.GetGateway(), leaving)
			})
		}
	}
}

func TestLeaveWaitsForAFailedStandbyOnlyWhileItCouldTakeOver(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name       string
		applyFault func(*process)
		timeout    time.Duration
	}{
		{"kill", (*process).Kill, 400 * time.Millisecond},
		{"pause", func(p *process) { p.SetPaused(true) }, 3500 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, nodeCount := range []int{2, 3, 6} {
				c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
				clients := c.StartRoom(room, 3)
				_, standby := c.GetRoles(room)
				test.applyFault(standby)
				clients[0].Leave()
				c.WaitUntil(test.timeout, "the first leave is acknowledged", func() bool { return clients[0].HasLeft })
				clients[1].Leave()
				c.WaitUntil(100*time.Millisecond, "the second leave is acknowledged", func() bool { return clients[1].HasLeft })
			}
		})
	}
}

func TestNewOwnerCompletesTheLeaveOfAClientThatHasExited(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	leaving := c.StartRoom(room, 3)[0]
	c.ListStandbys(room)[1].SetPaused(true)
	leaving.Leave()
	c.Loop.RunFor(100 * time.Millisecond)
	leaving.IsOffline = true
	leaving.Disconnect()
	killRoomOwner(c)
	c.Loop.RunFor(5 * time.Second)
	if slices.ContainsFunc(c.ReadRoster(room).Members, func(member protocol.Member) bool { return member.ID == leaving.MemberID }) {
		t.Fatalf("the roster has member %d, expected its leave", leaving.MemberID)
	}
}

func TestJoinDoesNotOvertakeItsIdentitysLeaveThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay < 2*time.Second; delay += 130 * time.Millisecond {
		c := controltest.New(t, controltest.Options{})
		leaving := c.StartRoom(room, 3)[0]
		c.ListStandbys(room)[0].SetPaused(true)
		leaving.Leave()
		c.Loop.RunFor(delay)
		joinAgain(t, c, leaving)
		if c.Loop.RunFor(time.Second); !leaving.HasLeft || len(leaving.Errors) > 0 {
			t.Fatalf("delay %s: HasLeft is %t with errors %v, expected an acknowledgement", delay, leaving.HasLeft, leaving.Errors)
		}
	}
}

// resumeAfterTimeoutInStoreOutage returns at the end of that outage. phase delays the member's absence relative to the node's timers.
func resumeAfterTimeoutInStoreOutage(t *testing.T, phase time.Duration) (*cluster, *client) {
	c := controltest.New(t, controltest.Options{})
	member := startMixedRoom(c, 0)[0]
	c.Loop.RunFor(phase)
	member.IsOffline = true
	member.Disconnect()
	c.Loop.RunFor(29500 * time.Millisecond)
	c.IsStoreDown = true
	c.Loop.RunFor(4 * time.Second)
	member.IsOffline = false
	checkAllAttached(t, c, 5*time.Second, []*client{member})
	c.IsStoreDown = false
	return c, member
}

func TestTimeoutThatFallsIntoAStoreOutageRemovesNoMemberThatResumes(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 5*time.Second; phase += 700 * time.Millisecond {
		c, member := resumeAfterTimeoutInStoreOutage(t, phase)
		if c.Loop.RunFor(3 * time.Second); member.HasLeft {
			t.Fatalf("phase %s: the member has left with errors %v", phase, member.Errors)
		}
	}
}

func TestWithdrawnTimeoutDoesNotBlockAResumeAtANewOwnerWithoutStore(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 5*time.Second; phase += 700 * time.Millisecond {
		c, member := resumeAfterTimeoutInStoreOutage(t, phase)
		c.Loop.RunFor(15 * time.Second)
		c.IsStoreDown = true
		killRoomOwner(c)
		c.Loop.RunFor(3 * time.Second)
		member.Disconnect()
		c.Loop.RunFor(time.Second)
		checkAllAttached(t, c, 5*time.Second, []*client{member})
	}
}

func TestReplacingJoinInAStoreOutageDoesNotBlockAResumeAtANewOwner(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 3)
		firstDevice := clients[0]
		c.IsStoreDown = true
		c.Loop.RunFor(delay)
		secondDevice := c.NewClient(room)
		secondDevice.Claims.Identity, secondDevice.Join.RequestID = firstDevice.Claims.Identity, "second device"
		secondDevice.Start()
		c.Loop.RunFor(5 * time.Second)
		killRoomOwner(c)
		c.Loop.RunFor(3 * time.Second)
		firstDevice.Disconnect()
		c.Loop.RunFor(time.Second)
		checkAllAttached(t, c, 5*time.Second, clients)
		clients[1].SendUnreliableData("text")
		c.Loop.RunFor(3 * time.Second)
		checkDataTexts(t, []string{"text"}, firstDevice)
		c.IsStoreDown = false
		c.WaitUntil(10*time.Second, "the second device has replaced the first", func() bool { return secondDevice.IsAttached() && firstDevice.HasLeft })
	}
}
