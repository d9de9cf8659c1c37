package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startCallWithDroppedHolder returns a call whose first standby is cut off by resets, with the gateway of all its clients.
func startCallWithDroppedHolder(t *testing.T, nodeCount int) (c *cluster, clients []*client, owner, dropped *process) {
	c = controltest.New(t, controltest.Options{NodeCount: nodeCount, ZoneCount: 3, GatewayCount: 3})
	clients = c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[0])
	owner, dropped = cutOffStandby(c, true)
	return c, clients, owner, dropped
}

func checkHasSession(t *testing.T, node *process, member *client, expected bool) {
	t.Helper()
	if actual := node.Workers.HasSession(member); actual != expected {
		t.Fatalf("HasSession of %s is %t, expected %t", node.Address, actual, expected)
	}
}

func TestRemovalIsPendingAtTheNextOwnerWhileADroppedHolderServesTheMember(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		operation                string
		nodeCount                int
		requestDelay, ownerDelay time.Duration
		isDrain                  bool
	}{
		{"end", 3, 0, 7 * time.Second, false},
		{"remove", 6, 0, 7 * time.Second, true},
		// The owner refuses the request, and stores no leave.
		{"end", 3, time.Second, time.Second, false},
		// The owner leaves before it has noticed the loss, or just after it has replaced the standby.
		{"remove", 3, 0, 10 * time.Millisecond, false},
		{"remove", 6, 0, 300 * time.Millisecond, false},
		{"end", 6, 0, 300 * time.Millisecond, true},
	} {
		for _, areClientsBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, clients blocked %t", test, areClientsBlocked), func(t *testing.T) {
				c, clients, owner, dropped := startCallWithDroppedHolder(t, test.nodeCount)
				for _, node := range c.Nodes {
					if areClientsBlocked && node != owner && node != dropped {
						node.BlockedClients = clients
					}
				}
				c.Loop.RunFor(test.requestDelay)
				c.Loop.RunAfter(test.ownerDelay, func() {
					if test.isDrain {
						owner.Run(func() { owner.Node.Drain(owner.Kill) })
					} else {
						owner.Kill()
					}
				})
				for range 2 {
					checkOperationCode(t, c, test.operation, clients[0], controltest.CodePending)
					c.Loop.RunFor(20 * time.Second)
					checkHasSession(t, dropped, clients[0], true)
				}
				healPartition(c)
				c.Loop.RunFor(10 * time.Second)
				checkHasSession(t, dropped, clients[0], false)
				if slices.ContainsFunc(c.ReadRoster(room).Members, func(member protocol.Member) bool { return member.ID == clients[0].MemberID }) {
					checkOperationCode(t, c, test.operation, clients[0], "")
				}
				checkOperationCode(t, c, test.operation, clients[0], protocol.ErrorNotFound)
			})
		}
	}
}

func TestDrainingOwnerConfirmsNoEndBeforeItNoticesALostStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[0])
	owner, _ := cutOffStandby(c, false)
	c.Loop.RunAfter(100*time.Millisecond, func() { owner.Run(func() { owner.Node.Drain(owner.Kill) }) })
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
}

func TestRepeatedEndIsPendingThroughALongPartition(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{4 * time.Minute, 24 * time.Minute} {
		t.Run(interval.String(), func(t *testing.T) {
			c, clients, _, dropped := startCallWithDroppedHolder(t, 6)
			for elapsed := time.Duration(0); elapsed < 24*time.Minute; elapsed += interval {
				checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
				c.Loop.RunFor(interval)
			}
			checkHasSession(t, dropped, clients[0], true)
			checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
		})
	}
}

// endCallAndRestartOwner leaves a record of the dropped standby in the store, and none in any node's memory.
func endCallAndRestartOwner(t *testing.T) (c *cluster, member *client, dropped *process) {
	c, clients, owner, dropped := startCallWithDroppedHolder(t, 3)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	owner.Restart()
	c.Loop.RunFor(20 * time.Second)
	return c, clients[0], dropped
}

func advanceWallClocks(c *cluster, step time.Duration) {
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		p.StepClock(step)
	}
}

func TestRepeatedEndIsNotFoundOnceTheDroppedHolderOrItsGatewayHasRestarted(t *testing.T) {
	t.Parallel()
	for _, isGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway ", isGateway), func(t *testing.T) {
			c, member, dropped := endCallAndRestartOwner(t)
			dropped.Kill()
			c.Gateways[0].Kill()
			healPartition(c)
			checkOperationCode(t, c, "end", member, controltest.CodePending)
			if isGateway {
				c.Gateways[0].Restart()
			} else {
				dropped.Restart()
			}
			c.Loop.RunFor(10 * time.Second)
			checkOperationCode(t, c, "end", member, protocol.ErrorNotFound)
		})
	}
}

func TestRemovalOfALaterMemberIsConfirmedDespiteARecordedDroppedHolder(t *testing.T) {
	t.Parallel()
	c, _, _ := endCallAndRestartOwner(t)
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway = c.Gateways[1]
	checkAllAttached(t, c, 5*time.Second, []*client{newcomer.Start()})
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "remove", newcomer, "")
}

// skipDay advances the wall clocks by 25 hours. A node's expiry clock is never ahead of its monotonic one, so the processes restart.
func skipDay(c *cluster, dropped *process) {
	advanceWallClocks(c, 25*time.Hour)
	for _, p := range slices.Concat(c.Nodes, c.Gateways[1:]) {
		if p != dropped {
			p.Restart()
		}
	}
	c.Loop.RunFor(10 * time.Second)
}

func TestRecordOfAStandbyThatHasCrashedLastsUntilItsRetirement(t *testing.T) {
	t.Parallel()
	c, member, dropped := endCallAndRestartOwner(t)
	dropped.Kill()
	c.Gateways[0].Kill()
	skipDay(c, dropped)
	checkEndIsPendingUntilRetirement(t, c, member)
}

func TestRepeatedEndIsPendingAfterADayOfPartition(t *testing.T) {
	t.Parallel()
	c, member, dropped := endCallAndRestartOwner(t)
	skipDay(c, dropped)
	checkOperationCode(t, c, "end", member, controltest.CodePending)
}

// cutOffOwner separates the owner, Gateways[0] and hiddenClients from the rest, and runs the cluster for delay.
func cutOffOwner(c *cluster, hiddenClients []*client, isReset bool, delay time.Duration) (owner *process) {
	owner, _ = c.GetRoles(room)
	moveToGateway(c, hiddenClients, c.Gateways[0])
	for _, member := range hiddenClients {
		member.OnlyGateway = c.Gateways[0]
	}
	for _, node := range c.Nodes {
		if node != owner {
			node.BlockedClients = hiddenClients
		}
	}
	owner.IsStoreBlocked, c.Gateways[0].IsStoreBlocked = true, true
	cutOff(c, []*process{owner, c.Gateways[0]}, isReset)
	c.Loop.RunFor(delay)
	return owner
}

func TestRemovalIsPendingWhileThePreviousOwnerServesTheMember(t *testing.T) {
	t.Parallel()
	for _, isReset := range []bool{false, true} {
		// After a minute the hidden members have timed out.
		for _, delay := range []time.Duration{0, 10 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("reset %t, delay %s", isReset, delay), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
				clients := c.StartRoom(room, 4)
				moveToGateway(c, clients[2:], c.Gateways[1])
				owner := cutOffOwner(c, clients[:2], isReset, 2*time.Second+delay)
				for _, name := range []string{"mute", "remove", "remove"} {
					checkOperationCode(t, c, name, clients[0], controltest.CodePending)
				}
				checkOperationCode(t, c, "remove", clients[2], "")
				checkOperationCode(t, c, "remove", clients[2], protocol.ErrorNotFound)
				checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
				checkHasSession(t, owner, clients[0], true)
				healPartition(c)
				c.Loop.RunFor(10 * time.Second)
				checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
				checkHasSession(t, owner, clients[0], false)
			})
		}
	}
}

func TestEndIsConfirmedOnceEveryClientHasLeftACrashedHost(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second, 10 * time.Second} {
		c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
		clients := startMixedRoom(c, 2)
		killRoomOwner(c)
		c.Gateways[0].Kill()
		c.Loop.RunFor(delay)
		checkOperationCode(t, c, "end", clients[0], "")
		checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
	}
}

func TestRepeatedRemovalIsPendingAfterTheOwnerHasTakenTheOthersBack(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 4)
	moveToGateway(c, clients[:1], c.Gateways[0])
	moveToGateway(c, clients[1:], c.Gateways[1])
	clients[0].OnlyGateway = c.Gateways[0]
	_, dropped := cutOffStandby(c, true)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
	waitForMedia(t, c, 12*time.Second, clients[1:], dropped)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
	checkHasSession(t, dropped, clients[0], true)
	checkOperationCode(t, c, "remove", clients[1], "")
}

// The next owner takes the media, and the client's signalling stays with the standby beyond the partition.
func TestEndIsPendingWhileAClientCanReturnToADroppedHolder(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[0])
	owner, _ := cutOffStandby(c, false)
	c.Loop.RunAfter(100*time.Millisecond, func() { owner.Run(func() { owner.Node.Drain(owner.Kill) }) })
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
}

// crashHostBesideOfflineMembers kills the owner and Gateways[0] while the first offlineCount of four members are offline.
func crashHostBesideOfflineMembers(t *testing.T, offlineCount int) (c *cluster, clients []*client) {
	c = controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients = c.StartRoom(room, 4)
	moveToGateway(c, clients, c.Gateways[0])
	for _, member := range clients[:offlineCount] {
		member.IsOffline = true
	}
	killRoomOwner(c)
	c.Gateways[0].Kill()
	for _, member := range clients {
		member.OnlyGateway = nil
	}
	c.Loop.RunFor(6 * time.Second)
	return c, clients
}

func TestEndIsConfirmedOnceTheOnlyMissingMemberHasTimedOut(t *testing.T) {
	t.Parallel()
	c, clients := crashHostBesideOfflineMembers(t, 1)
	c.Loop.RunFor(35 * time.Second)
	checkOperationCode(t, c, "end", clients[0], "")
}

func TestRecordedDroppedHolderConcernsOnlyItsMembersIdentities(t *testing.T) {
	t.Parallel()
	c, clients := crashHostBesideOfflineMembers(t, 2)
	c.Loop.RunFor(11 * time.Minute)
	// This write removes the leaves of the missing members from the log.
	checkOperationCode(t, c, "mute", clients[2], "")
	checkOperationCode(t, c, "remove", c.NewClient(room), protocol.ErrorNotFound)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

func TestEndAwaitsRetirementAfterSeveralMembersHaveVanishedWithAHost(t *testing.T) {
	t.Parallel()
	c, clients := crashHostBesideOfflineMembers(t, 2)
	c.Loop.RunFor(time.Minute)
	checkEndIsPendingUntilRetirement(t, c, clients[0])
}

func TestRemovalIsPendingAfterTheNewOwnerHasDrainedAtOnce(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients[2:], c.Gateways[1])
	_, next := c.GetRoles(room)
	owner := cutOffOwner(c, clients[:2], false, time.Second)
	next.Run(func() { next.Node.Drain(next.Kill) })
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
	checkHasSession(t, owner, clients[0], true)
}

func TestRemovalIsPendingWhileAnOwnerWithoutAGatewayServesTheMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[1])
	owner, _ := c.GetRoles(room)
	for _, node := range c.Nodes {
		if node != owner {
			node.BlockedClients = clients[:2]
		}
	}
	owner.SetIsolation(true, true)
	c.Loop.RunFor(5 * time.Second)
	checkHasSession(t, owner, clients[0], true)
	checkRemovalIsPendingUntilAcknowledged(t, c, clients[0])
}

// joinAgain replaces member by a new client at Gateways[1].
func joinAgain(t *testing.T, c *cluster, member *client) {
	t.Helper()
	replacement := c.NewClient(room)
	replacement.Claims.Identity, replacement.Join.RequestID, replacement.OnlyGateway = member.Claims.Identity, "replacement", c.Gateways[1]
	checkAllAttached(t, c, 5*time.Second, []*client{replacement.Start()})
}

func TestEndIsConfirmedAfterTheOnlyMissingMemberHasJoinedAgain(t *testing.T) {
	t.Parallel()
	c, clients := crashHostBesideOfflineMembers(t, 1)
	joinAgain(t, c, clients[0])
	c.Loop.RunFor(30 * time.Second)
	checkOperationCode(t, c, "end", clients[0], "")
}

func TestRemovalIsPendingWhileThePreviousOwnerServesAReplacedMember(t *testing.T) {
	t.Parallel()
	for _, replacedCount := range []int{1, 2} {
		t.Run(fmt.Sprint(replacedCount, " replaced"), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
			clients := c.StartRoom(room, 4)
			moveToGateway(c, clients[2:], c.Gateways[1])
			owner := cutOffOwner(c, clients[:2], false, 2*time.Second)
			for _, member := range clients[:replacedCount] {
				joinAgain(t, c, member)
			}
			for _, name := range []string{"mute", "remove", "remove"} {
				checkOperationCode(t, c, name, clients[0], controltest.CodePending)
			}
			c.Loop.RunFor(time.Minute)
			checkOperationCode(t, c, "remove", clients[1], controltest.CodePending)
			checkOperationCode(t, c, "end", clients[1], controltest.CodePending)
			checkHasSession(t, owner, clients[0], true)
		})
	}
}

func TestEndAwaitsRetirementAfterSeveralMissingMembersHaveJoinedAgain(t *testing.T) {
	t.Parallel()
	c, clients := crashHostBesideOfflineMembers(t, 2)
	for _, member := range clients[:2] {
		joinAgain(t, c, member)
	}
	checkEndIsPendingUntilRetirement(t, c, clients[0])
}

func TestMembersThatWereReplacedBeforeACrashAreNotRecorded(t *testing.T) {
	t.Parallel()
	for _, ownerDelay := range []time.Duration{0, 500 * time.Millisecond} {
		for _, killedGatewayCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("owner delay %s, %d gateways killed", ownerDelay, killedGatewayCount), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
				clients := c.StartRoom(room, 4)
				for _, member := range clients[:2] {
					joinAgain(t, c, member)
				}
				c.Loop.RunFor(4 * time.Second)
				owner, standby := c.GetRoles(room)
				for _, p := range append([]*process{standby}, c.Gateways[:killedGatewayCount]...) {
					p.Kill()
				}
				c.Loop.RunFor(ownerDelay)
				owner.Kill()
				c.Loop.RunFor(40 * time.Second)
				for _, name := range []string{"mute", "remove", "end"} {
					checkOperationCode(t, c, name, clients[0], "")
				}
			})
		}
	}
}

// checkRemovalOfReplacedMember cuts off a standby with two of six clients, replaces those members, and kills the owner after ownerDelay.
func checkRemovalOfReplacedMember(t *testing.T, nodeCount int, ownerDelay time.Duration) {
	t.Logf("nodeCount %d, ownerDelay %s", nodeCount, ownerDelay)
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 6)
	moveToGateway(c, clients[2:], c.Gateways[1])
	moveToGateway(c, clients[:2], c.Gateways[0])
	clients[0].OnlyGateway, clients[1].OnlyGateway = c.Gateways[0], c.Gateways[0]
	owner, dropped := cutOffStandby(c, true)
	dropped.BlockedClients = clients[2:]
	for _, member := range clients[:2] {
		joinAgain(t, c, member)
	}
	c.Loop.RunFor(ownerDelay)
	owner.Kill()
	c.Loop.RunFor(40 * time.Second)
	checkHasSession(t, dropped, clients[0], true)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

func TestRemovalIsPendingAtTheNextOwnerWhileAStandbyServesAReplacedMember(t *testing.T) {
	t.Parallel()
	checkRemovalOfReplacedMember(t, 3, 0)
	checkRemovalOfReplacedMember(t, 6, 0)
}

func TestRemovalIsPendingWhileAStandbyServesOnlyReplacedMembers(t *testing.T) {
	t.Parallel()
	checkRemovalOfReplacedMember(t, 3, 1300*time.Millisecond)
	checkRemovalOfReplacedMember(t, 3, 3*time.Second)
	checkRemovalOfReplacedMember(t, 6, 1300*time.Millisecond)
	checkRemovalOfReplacedMember(t, 6, 3*time.Second)
}
