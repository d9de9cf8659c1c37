package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestOrderlyStopNeedsNoOperatorIfTheStoreExitsFirst(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = true
	stopNodes(c, c.Nodes...)
	// After an orderly stop the store keeps its ID: TestStoreIDChangesUnlessMostDisksAreFromAnOrderlyStop.
	for _, gateway := range c.Gateways {
		gateway.Restart()
	}
	c.IsStoreDown = false
	c.AddNode()
	c.WaitUntil(time.Minute, "a join succeeds on a node at a new address", c.NewClient(room).Start().IsConfirmed)
}

func TestPowerLossAwaitsNoNodeThatWasLostLongBefore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(2 * time.Second)
	c.Nodes[0].Kill()
	c.AddNode()
	c.Loop.RunFor(5 * time.Minute)
	restartStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
	c.WaitUntil(time.Minute, "a join succeeds", c.NewClient(room).Start().IsConfirmed)
}

func TestPowerLossAwaitsNoNodeThatWasJustLostAndDropped(t *testing.T) {
	t.Parallel()
	for rank := range 3 {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 2)
		lost := slices.Concat(c.ListOwners(room), c.ListStandbys(room))[rank]
		lost.Kill()
		c.AddNode()
		c.Loop.RunFor(4 * time.Second)
		restartStore(c, c.Database, slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return p == lost })...)
		c.WaitUntil(2*time.Second, "a join succeeds", c.NewClient("other").Start().IsConfirmed)
		c.Loop.RunFor(5 * time.Second)
		checkRoomWorks(t, c, clients)
	}
}

// No other node can adopt the room, so the owner keeps it while it counts as lost, and commits without a claim afterwards.
func TestRestartAwaitsALostNodeThatStillOwnsARoom(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{5 * time.Second, 70 * time.Second} {
		c := controltest.New(t, controltest.Options{NodeCount: 1})
		member, owner := c.NewClient(room).Start(), c.Nodes[0]
		c.WaitUntil(5*time.Second, "both members join", c.NewClient(room).Start().IsConfirmed)
		owner.SetPaused(true)
		c.Loop.RunFor(silence)
		image := c.Database.Clone()
		owner.SetPaused(false)
		c.Loop.RunFor(5 * time.Second)
		checkOperationCode(t, c, "remove", member, "")
		owner.SetPaused(true)
		restartStore(c, image, c.Gateways...)
		c.AddNode()
		newcomer := c.NewClient(room).Start()
		c.Loop.RunFor(20 * time.Second)
		checkRequestsWait(t, c, owner, newcomer)
	}
}

func TestRestartAwaitsANodeThatHasReturnedFromItsSilence(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(2 * time.Second)
	returned := c.Nodes[0]
	for _, isPaused := range []bool{true, false} {
		returned.SetPaused(isPaused)
		c.Loop.RunFor(5 * time.Second)
	}
	returned.SetPaused(true)
	restartStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
	newcomer := c.NewClient(room).Start()
	c.Loop.RunFor(20 * time.Second)
	checkRequestsWait(t, c, returned, newcomer)
}

// That is the last node of a rolling restart after every store member has moved.
func TestNodeWithoutTheStoreDrainsToPeersThatHaveRestarted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	for _, node := range append(c.ListStandbys(room), c.ListOwners(room)...) {
		stopNodes(c, node)
		node.IsStoreBlocked = false
		node.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	c.Loop.RunFor(5 * time.Second)
	checkSessionCount(t, clients, 1)
}

func TestRollingRestartAfterAMoveOfTheStoreKeepsEverySession(t *testing.T) {
	t.Parallel()
	for _, ranks := range [][]int{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}, {2, 1, 0}} {
		for _, interval := range []time.Duration{3 * time.Second, time.Minute} {
			for _, hasNewAddress := range []bool{false, true} {
				t.Run(fmt.Sprintf("ranks %v, interval %s, hasNewAddress %t", ranks, interval, hasNewAddress), func(t *testing.T) {
					t.Parallel()
					c := controltest.New(t, controltest.Options{})
					clients := c.StartRoom(room, 2)
					holders := append(c.ListOwners(room), c.ListStandbys(room)...)
					for _, node := range holders {
						node.IsStoreBlocked = true
					}
					for _, rank := range ranks {
						node := holders[rank]
						if stopNodes(c, node); hasNewAddress {
							c.AddNode()
						} else {
							node.IsStoreBlocked = false
							node.Restart()
						}
						c.Loop.RunFor(interval)
					}
					checkRoomWorks(t, c, clients)
					checkSessionCount(t, clients, 1)
				})
			}
		}
	}
}

func TestRefusedUndatedTokensAreCounted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	c.Loop.RunFor(2 * time.Second)
	dated, undated := c.NewClient(room), c.NewClient(room)
	dated.AccessToken = c.SignToken(dated.Claims)
	undated.AccessToken, _ = c.Keyring.SignAccessTokenAt(undated.Claims, time.UnixMilli(0), c.GetWallTime().Add(time.Hour))
	loseStore(c, memstore.New())
	c.Loop.RunFor(5 * time.Second)
	for expected, member := range []*client{dated, undated} {
		member.Start()
		c.WaitUntil(time.Second, "the join is refused", func() bool { return len(member.Errors) > 0 })
		if actual := c.Nodes[0].Node.GetStatus().UndatedTokenCount; actual != uint64(expected) {
			t.Fatalf("UndatedTokenCount is %d, expected %d", actual, expected)
		}
	}
}

func TestResumeAfterARestoreIsRepeatedIfTheGatewaysStartLate(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	restartWithStore(c, saveBackup(t, c))
	for _, gateway := range c.Gateways {
		gateway.Kill()
	}
	c.WaitUntil(3*time.Minute, "a node adopts the room", func() bool { return len(c.ListOwners(room)) > 0 })
	c.Loop.RunFor(20 * time.Second)
	for _, gateway := range c.Gateways {
		gateway.Restart()
	}
	c.WaitUntil(5*time.Second, "the resume is refused", func() bool {
		return slices.ContainsFunc(member.Errors, func(err protocol.Error) bool { return err.Code == protocol.ErrorTokenExpired })
	})
	if last := member.Errors[len(member.Errors)-1]; last.RetryAfterMillis == 0 {
		t.Fatalf("the first refusal is %+v, expected RetryAfterMillis", last)
	}
	c.AcceptEarlierTokens()
	c.WaitUntil(2*time.Second, "the backup's member resumes", member.IsConfirmed)
}

func TestFirstInstallationIsNotDatedByANodesFastClock(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	earlierToken := c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada"})
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		p.Kill()
	}
	c.Database.Restore(memstore.New())
	c.Nodes[0].StepClock(time.Hour)
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		p.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	c.WaitUntil(2*time.Second, "a new token joins", c.NewClient(room).Start().IsConfirmed)
	checkTokenIsRefused(t, c, earlierToken, protocol.ErrorTokenExpired)
}
