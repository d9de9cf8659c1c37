package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestEndIsConfirmedIfTheOnlyLostGatewayExitedLongBeforeTheStandbys(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ mediaCount, killedCount int }{{2, 1}, {0, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
			c.Loop.RunFor(2 * time.Second)
			c.Gateways[0].Kill()
			c.Loop.RunFor(30 * time.Second)
			clients := startMixedRoom(c, test.mediaCount)
			for _, standby := range c.ListStandbys(room)[:test.killedCount] {
				standby.Kill()
			}
			checkOperationCode(t, c, "end", clients[0], "")
		})
	}
}

func TestRemovalOfALaterMemberIsConfirmedDespiteALostMajority(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	earlier := startMixedRoom(c, 0)[0]
	for _, p := range append(c.ListStandbys(room), c.Gateways[0]) {
		p.Kill()
	}
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "remove", startDataClient(c, c.Gateways[1]), "")
	checkRemovalIsPendingUntilAcknowledged(t, c, earlier)
}

func TestNodeThatWasLostEarlierDoesNotCauseASuspension(t *testing.T) {
	t.Parallel()
	for _, isDrain := range []bool{false, true} {
		c, clients, owner := startAudioCall(t, controltest.Options{})
		standbys := c.ListStandbys(room)
		if isDrain {
			standbys[0].Run(func() { standbys[0].Node.Drain(standbys[0].Kill) })
		} else {
			standbys[0].Kill()
		}
		c.Loop.RunFor(10 * time.Second)
		c.IsStoreDown = true
		for _, p := range append(standbys[1:], c.Gateways...) {
			p.Kill()
		}
		c.Loop.RunFor(time.Minute)
		checkIsForwarded(t, owner, clients[0])
	}
}

func TestCallFailsOverWithoutTheStoreAndTheGateways(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: nodeCount})
			_, standby := c.GetRoles(room)
			c.IsStoreDown = true
			if nodeCount == 2 {
				// Only a gateway can be the witness of this takeover.
				owner.Kill()
				c.Loop.RunFor(200 * time.Millisecond)
			}
			for _, gateway := range c.Gateways {
				gateway.Kill()
			}
			if nodeCount == 3 {
				owner.Kill()
			}
			c.Loop.RunFor(time.Minute)
			waitForMedia(t, c, time.Second, clients, owner)
			checkIsForwarded(t, standby, clients[0])
		})
	}
}

func TestEndIsPendingBesideADroppedHolderWhoseGatewayWasResetEarlier(t *testing.T) {
	t.Parallel()
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	_, standby := c.GetRoles(room)
	c.Gateways[0].RefusedPeers = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == standby })
	c.Loop.RunFor(10 * time.Second)
	omitAcknowledgements(clients)
	cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	checkIsForwarded(t, standby, clients[0])
}

func TestEndIsPendingBesideADroppedHolderWhoseGatewaySeemedToExitEarlier(t *testing.T) {
	t.Parallel()
	checkEndAfterGatewayReset(t, 6*time.Second)
}

func TestEndIsPendingBesideADroppedHolderWhoseGatewaySeemedToExitLongAgo(t *testing.T) {
	t.Parallel()
	checkEndAfterGatewayReset(t, 11*time.Minute)
}

func TestRemovalIsPendingBesideAMajorityWhoseGatewaySeemedToExitEarlier(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	member := startDataClient(c, c.Gateways[1])
	startDataClient(c, c.Gateways[1])
	c.Loop.RunFor(3 * time.Second)
	resetAndRefusePeers(c.Gateways[0], c.ListOwners(room))
	c.Loop.RunFor(6 * time.Second)
	side := append(c.ListStandbys(room), c.Gateways[0])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, true)
	checkRemovalIsPendingUntilAcknowledged(t, c, member)
}

// resetAndRefusePeers makes each of nodes take gateway for exited.
func resetAndRefusePeers(gateway *process, nodes []*process) {
	gateway.RefusedPeers = nodes
	for _, node := range nodes {
		gateway.ResetConnection(node)
	}
}

// checkEndAfterGatewayReset leaves two members with a gateway that reaches only the standby, and cuts off that standby after delay.
func checkEndAfterGatewayReset(t *testing.T, delay time.Duration) {
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	_, standby := c.GetRoles(room)
	gateway := c.Gateways[0]
	for _, member := range clients[:2] {
		member.OnlyGateway = gateway
		member.Disconnect()
	}
	resetAndRefusePeers(gateway, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == standby }))
	c.Loop.RunFor(delay)
	defer func() {
	}()
	cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	checkIsForwarded(t, standby, clients[0])
}

// startRoomAfterHostLoss pauses the last node and Gateways[2], and starts a room 14 s later.
func startRoomAfterHostLoss(t *testing.T, nodeCount, mediaCount int) (c *cluster, clients []*client) {
	c = controltest.New(t, controltest.Options{NodeCount: nodeCount, ZoneCount: 3, GatewayCount: 3})
	c.Loop.RunFor(2 * time.Second)
	c.Nodes[nodeCount-1].SetPaused(true)
	c.Gateways[2].SetPaused(true)
	c.Loop.RunFor(14 * time.Second)
	for range 2 {
		clients = append(clients, startClientAt(c, c.Gateways[1], true, mediaCount == 0))
	}
	c.Loop.RunFor(3 * time.Second)
	return c, clients
}

func TestRequestsAreConfirmedAfterAHolderHasReturnedBesideAnEarlierLostHost(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 6} {
		for _, mediaCount := range []int{0, 2} {
			for rank := range 2 {
				for _, isPause := range []bool{false, true} {
					t.Run(fmt.Sprintf("%d nodes, %d with media, rank %d, pause %t", nodeCount, mediaCount, rank, isPause), func(t *testing.T) {
						c, clients := startRoomAfterHostLoss(t, nodeCount, mediaCount)
						holder := append(c.ListOwners(room), c.ListStandbys(room)...)[rank]
						if holder.SetPaused(isPause); !isPause {
							holder.Kill()
						}
						c.Loop.RunAfter(6*time.Second, func() {
							if holder.SetPaused(false); !isPause {
								holder.Restart()
							}
						})
						if c.Loop.RunFor(500 * time.Millisecond); mediaCount > 0 {
							runOperation(c, "end", clients[0])
						}
						c.Loop.RunFor(15 * time.Second)
						if mediaCount > 0 {
							clients[0] = startClientAt(c, c.Gateways[1], true, false)
							c.Loop.RunFor(3 * time.Second)
						}
						checkOperationCode(t, c, "mute", clients[0], "")
						checkOperationCode(t, c, "end", clients[0], "")
					})
				}
			}
		}
	}
}

// cutOffStandbyWithMajority cuts off the first standby, Gateways[0] and a node of the third zone, and runs the cluster for 10 s.
func cutOffStandbyWithMajority(c *cluster) (owner, first, witness *process) {
	second := c.ListStandbys(room)[1]
	witness = slices.DeleteFunc(listZone(c, second.Zone), func(node *process) bool { return node == second })[0]
	owner, first = cutOffStandby(c, false)
	witness.IsStoreBlocked = true
	cutOff(c, []*process{first, witness, c.Gateways[0]}, false)
	c.Loop.RunFor(10 * time.Second)
	return owner, first, witness
}

// startPartiallyHealedRoom cuts off the first standby with a majority, and reconnects the rest of that majority.
// The standby keeps the room that it has taken.
func startPartiallyHealedRoom(t *testing.T) (c *cluster, member *client, owner, first, second *process) {
	c = controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 0)
	moveToGateway(c, clients, c.Gateways[1])
	second = c.ListStandbys(room)[1]
	owner, first, witness := cutOffStandbyWithMajority(c)
	witness.SetBlockedPeers()
	witness.IsStoreBlocked = false
	cutOff(c, []*process{first, c.Gateways[0]}, false)
	c.Loop.RunFor(5 * time.Second)
	return c, clients[0], owner, first, second
}

func restartNodeAfter(c *cluster, node *process, downtime time.Duration) {
	node.Kill()
	c.Loop.RunFor(downtime)
	node.Restart()
	c.Loop.RunFor(5 * time.Second)
}

// checkRemovalAfterPartialHealing restarts the node that chooseLostNode returns, after a downtime of 6 s.
func checkRemovalAfterPartialHealing(t *testing.T, chooseLostNode func(c *cluster, first, second *process) *process) {
	c, member, _, first, second := startPartiallyHealedRoom(t)
	restartNodeAfter(c, chooseLostNode(c, first, second), 6*time.Second)
	checkRemovalBesideDroppedHolder(t, c, first, member)
}

func checkRemovalBesideDroppedHolder(t *testing.T, c *cluster, first *process, member *client) {
	t.Helper()
	if owners := c.ListOwners(room); len(owners) != 2 || !slices.Contains(owners, first) {
		t.Fatalf("the room has %d owners, expected %s and one other", len(owners), first.Address)
	}
	checkRemovalIsPendingUntilAcknowledged(t, c, member)
}

func TestRemovalIsPendingWhileAnEarlierLostStandbyStaysCutOff(t *testing.T) {
	t.Parallel()
	checkRemovalAfterPartialHealing(t, func(_ *cluster, _, second *process) *process { return second })
}

func TestLossOfAStandbyWithoutAMajorityKeepsTheEarlierDroppedHolder(t *testing.T) {
	t.Parallel()
	checkRemovalAfterPartialHealing(t, func(c *cluster, first, _ *process) *process {
		return slices.DeleteFunc(c.ListStandbys(room), func(node *process) bool { return node.Zone != first.Zone || node == first })[0]
	})
}

func TestDroppedHolderWhoseMajorityHasReturnedOutlastsTheOwner(t *testing.T) {
	t.Parallel()
	checkRemovalAfterPartialHealing(t, func(c *cluster, first, _ *process) *process {
		return slices.DeleteFunc(c.ListOwners(room), func(owner *process) bool { return owner == first })[0]
	})
}

func TestSuccessorAwaitsADroppedHolderAfterAnotherStandbyHasFailed(t *testing.T) {
	t.Parallel()
	c, member, owner, first, _ := startPartiallyHealedRoom(t)
	restartNodeAfter(c, c.ListStandbys(room)[0], 2*time.Second)
	restartNodeAfter(c, owner, 6*time.Second)
	checkRemovalBesideDroppedHolder(t, c, first, member)
}

func TestSuccessorWithAnEarlierWallClockAwaitsTheReplacedStandby(t *testing.T) {
	t.Parallel()
	c, member, owner, first, _ := startPartiallyHealedRoom(t)
	for _, standby := range c.ListStandbys(room) {
		standby.StepClock(-time.Minute)
	}
	restartNodeAfter(c, owner, 6*time.Second)
	checkRemovalBesideDroppedHolder(t, c, first, member)
}

func TestDroppedHolderWhoseMajorityHasReturnedOutlastsAPromptRestartOfTheOwner(t *testing.T) {
	t.Parallel()
	c, member, owner, first, _ := startPartiallyHealedRoom(t)
	restartNodeAfter(c, owner, 0)
	checkRemovalBesideDroppedHolder(t, c, first, member)
}

func TestUnregisteredDroppedHolderWhoseMajorityHasReturnedOutlastsTheOwner(t *testing.T) {
	t.Parallel()
	c, member, owner, first, _ := startPartiallyHealedRoom(t)
	c.Loop.RunFor(85 * time.Second)
	restartNodeAfter(c, owner, 6*time.Second)
	checkRemovalBesideDroppedHolder(t, c, first, member)
}

func TestDroppedHolderWhoseMajorityHasReturnedConfirmsNoResume(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ delay, downtime time.Duration }{{0, 0}, {85 * time.Second, 6 * time.Second}} {
		t.Run(fmt.Sprintf("delay %s, downtime %s", test.delay, test.downtime), func(t *testing.T) {
			c, member, owner, _, _ := startPartiallyHealedRoom(t)
			c.Loop.RunFor(test.delay)
			restartNodeAfter(c, owner, test.downtime)
			member.IsOffline = true
			member.Disconnect()
			runOperation(c, "remove", member)
			checkMemberCount(t, c, 1)
			member.IsOffline, member.OnlyGateway = false, c.Gateways[0]
			for range 1000 {
				if c.Loop.RunFor(10 * time.Millisecond); member.IsConfirmed() {
					t.Fatal("the removed member has resumed at the cut-off gateway")
				}
			}
		})
	}
}

func TestRemovalIsPendingAtASuccessorThatSeesNoLostMajority(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 24, ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 0)
	moveToGateway(c, clients, c.Gateways[1])
	moveToGateway(c, clients[:1], c.Gateways[0])
	owner, dropped, _ := cutOffStandbyWithMajority(c)
	restartNodeAfter(c, owner, 0)
	if _, isOwner := dropped.FindRoom(room); !isOwner {
		t.Fatalf("%s has not taken the room over, so the removal has nothing to await", dropped.Address)
	}
	if clients[0].IsConfirmed() {
		t.Fatal("the client is confirmed at the cut-off gateway")
	}
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

func TestUnclaimedOwnerServesARoomWithoutMediaWithAMajorityOrTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 0)
	moveToGateway(c, clients, c.Gateways[1])
	owner, _ := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	checkResumes := func() {
		t.Helper()
		c.Loop.RunFor(3 * time.Second)
		moveToGateway(c, clients, c.Gateways[1])
		// The gateway finds the room again only after a read of the store has timed out.
		checkAllAttached(t, c, 3*time.Second, clients)
	}
	c.IsStoreDown = true
	c.Gateways[0].Kill()
	owner.Kill()
	checkResumes()

	second.Kill()
	c.Loop.RunFor(time.Minute)
	second.Restart()
	checkResumes()

	second.Kill()
	c.Loop.RunFor(time.Minute)
	c.IsStoreDown = false
	checkResumes()
	checkMemberCount(t, c, 2)
}

func TestEndIsConfirmedBesideANodeThatWasLostDuringTheMeetingWithoutAReplica(t *testing.T) {
	t.Parallel()
	for rank := range 2 {
		c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
		member := startDataClient(c, c.Gateways[1])
		c.Loop.RunFor(10 * time.Second)
		holders := append(c.ListOwners(room), c.ListStandbys(room)...)
		slices.DeleteFunc(listZone(c, holders[2].Zone), func(node *process) bool { return node == holders[2] })[0].SetPaused(true)
		c.Gateways[2].SetPaused(true)
		c.Loop.RunFor(14 * time.Second)
		restartNodeAfter(c, holders[rank], 6*time.Second)
		checkOperationCode(t, c, "end", member, "")
	}
}

func TestEndIsConfirmedAfterOneOfTwoCrashedHostsHasReturned(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
	member := startDataClient(c, c.Gateways[1])
	c.Loop.RunFor(3 * time.Second)
	standbys := c.ListStandbys(room)
	standbys[1].Kill()
	c.Gateways[2].Kill()
	restartNodeAfter(c, standbys[0], 8*time.Second)
	restartNodeAfter(c, c.ListStandbys(room)[0], 3*time.Second)
	c.Loop.RunFor(time.Minute)
	checkOperationCode(t, c, "end", member, "")
}

func TestRemovalIsPendingBesideAMajorityThatAnEarlierOwnerHasLost(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 0)
	moveToGateway(c, clients, c.Gateways[1])
	owner, _ := c.GetRoles(room)
	side := append(c.ListStandbys(room), c.Gateways[0])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, false)
	c.Loop.RunFor(15 * time.Second)
	owner.Kill()
	c.Loop.RunFor(6 * time.Second)
	owner.Restart()
	c.Loop.RunFor(5 * time.Second)
	checkRemovalIsPendingUntilAcknowledged(t, c, clients[0])
}

func TestEndOfALaterMeetingIsPendingUntilTheStandbyOfVanishedMembersIsRetired(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 0)
	moveToGateway(c, clients, c.Gateways[1])
	standbys := c.ListStandbys(room)
	for _, p := range append(slices.Clone(standbys), c.Gateways[0]) {
		p.Kill()
	}
	c.Loop.RunFor(10 * time.Second)
	standbys[0].Restart()
	c.Loop.RunFor(5 * time.Second)
	for _, member := range clients {
		member.IsOffline = true
		member.Disconnect()
	}
	c.Loop.RunFor(time.Minute)
	checkEndIsPendingUntilRetirement(t, c, startDataClient(c, c.Gateways[1]))
}
