package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestJoinAfterAnUnconfirmedEndDoesNotConfirmItsRepetition(t *testing.T) {
	t.Parallel()
	for name, startMeeting := range map[string]func(*testing.T) (*cluster, []*client){
		"vanished members": func(t *testing.T) (*cluster, []*client) { return crashHostBesideOfflineMembers(t, 2) },
		"cut-off owner": func(t *testing.T) (*cluster, []*client) {
			c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
			clients := c.StartRoom(room, 2)
			cutOffOwner(c, clients, true, 8*time.Second)
			return c, clients
		},
		"lost majority": func(t *testing.T) (*cluster, []*client) {
			c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
			clients := startMixedRoom(c, 0)
			omitAcknowledgements(clients)
			for _, p := range append(c.ListStandbys(room), c.Gateways[0]) {
				p.Kill()
			}
			c.Loop.RunFor(6 * time.Second)
			return c, clients
		},
	} {
		for _, restartsOwner := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restartsOwner %t", name, restartsOwner), func(t *testing.T) {
				c, clients := startMeeting(t)
				checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
				c.Loop.RunFor(time.Second)
				if restartsOwner {
					owners := c.ListOwners(room)
					owners[slices.IndexFunc(owners, func(owner *process) bool { return !owner.IsStoreBlocked })].Restart()
					c.Loop.RunFor(5 * time.Second)
				}
				joinAgain(t, c, clients[0])
				newcomer := startClientAt(c, c.Gateways[1], true, true)
				c.Loop.RunFor(7 * time.Second)
				checkOperationCode(t, c, "mute", newcomer, "")
				for _, operation := range []string{"mute", "remove", "end", "end"} {
					checkOperationCode(t, c, operation, clients[0], controltest.CodePending)
				}
			})
		}
	}
}

func TestJoinAfterTheTimeoutOfHiddenMembersDoesNotConfirmAnEnd(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 2)
	owner := cutOffOwner(c, clients, true, time.Minute)
	checkMemberCount(t, c, 0)
	joinAgain(t, c, clients[0])
	checkOperationCode(t, c, "mute", clients[0], controltest.CodePending)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	checkHasSession(t, owner, clients[0], true)
}

func TestRemovalIsConfirmedAfterAHostCrashIfTheOnlySenderStays(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := startMixedRoom(c, 1)
	moveToGateway(c, clients, c.Gateways[1])
	killStandbyAndGateway(c)
	c.Loop.RunFor(time.Second)
	checkOperationCode(t, c, "remove", clients[0], "")
	checkOperationCode(t, c, "end", clients[0], "")
}

func TestConfirmedEndStaysConfirmedAfterAHostCrash(t *testing.T) {
	t.Parallel()
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	checkOperationCode(t, c, "end", clients[0], "")
	killStandbyAndGateway(c)
	c.Loop.RunFor(time.Second)
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
}

func TestEndIsConfirmedIfTheMembersWithoutMediaHaveAskedToRejoin(t *testing.T) {
	t.Parallel()
	for _, losesGateway := range []bool{false, true} {
		c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
		moveToGateway(c, clients, c.Gateways[1])
		for _, node := range c.Nodes {
			node.BlockedClients = clients[:2]
		}
		for _, member := range clients {
			member.SilenceTimeout = 900 * time.Millisecond
		}
		owner.SetPaused(true)
		c.Gateways[0].SetPaused(losesGateway)
		checkOperationCode(t, c, "end", clients[0], "")
	}
}

func TestEndIsPendingBesideAnOwnerWhoseGatewaySeemedToExitEarlier(t *testing.T) {
	t.Parallel()
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	moveToGateway(c, clients[2:], c.Gateways[1])
	resetAndRefusePeers(c.Gateways[0], c.ListStandbys(room))
	c.Loop.RunFor(10 * time.Second)
	cutOffOwner(c, clients[:2], true, 2*time.Second)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	checkIsForwarded(t, owner, clients[0])
}

// cutOffOwnerWithoutGateway separates the owner and two of three members from every other process.
func cutOffOwnerWithoutGateway(t *testing.T, isReset bool) (c *cluster, hidden []*client, owner *process) {
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	for _, member := range clients[:2] {
		member.IsSignallingBlocked = true
	}
	cutOffWithoutGateway(c, []*process{owner}, clients[:2], isReset)
	c.Loop.RunFor(6 * time.Second)
	checkIsForwarded(t, owner, clients[0])
	return c, clients[:2], owner
}

func TestRecordOfADroppedHolderWithoutAGatewayLastsUntilItAnswers(t *testing.T) {
	t.Parallel()
	c, hidden, owner := cutOffOwnerWithoutGateway(t, false)
	checkOperationCode(t, c, "end", hidden[0], controltest.CodePending)
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		if p != owner {
			p.Restart()
		}
	}
	c.Loop.RunFor(time.Minute)
	checkOperationCode(t, c, "end", hidden[0], controltest.CodePending)
	checkOperationCode(t, c, "end", hidden[0], controltest.CodePending)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "end", hidden[0], protocol.ErrorNotFound)
	checkHasSession(t, owner, hidden[0], false)
}

func TestRemovalIsPendingWhileAResetOwnerWithoutAGatewayServesTheMember(t *testing.T) {
	t.Parallel()
	c, hidden, _ := cutOffOwnerWithoutGateway(t, true)
	checkOperationCode(t, c, "remove", hidden[0], controltest.CodePending)
}

func TestRemovalIsPendingIfAProxyClosesTheConnectionsOfAnOwnerWithoutAGateway(t *testing.T) {
	t.Parallel()
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients[0].IsSignallingBlocked, clients[1].IsSignallingBlocked = true, true
	cutOffWithoutGateway(c, []*process{owner}, clients[:2], true)
	for _, peer := range owner.RefusedPeers {
		owner.CloseConnection(peer)
	}
	c.Loop.RunFor(6 * time.Second)
	checkIsForwarded(t, owner, clients[0])
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

func TestRemovalIsPendingIfTheOwnerRestartsAtTheStartOfAPartition(t *testing.T) {
	t.Parallel()
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	moveToGateway(c, clients, c.Gateways[0])
	side := append(c.ListStandbys(room), c.Gateways[0])
	c.Gateways[0].IsStoreBlocked = true
	cutOffWithoutGateway(c, side, clients, true)
	owner.Restart()
	c.Loop.RunFor(10 * time.Second)
	checkIsForwarded(t, side[0], clients[0])
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

// checkEndAfterOwnerRestart cuts off both standbys with two members, and restarts the owner after delay.
func checkEndAfterOwnerRestart(t *testing.T, test holderLossCase, delay time.Duration) {
	test.lostRanks = []int{1, 2}
	c, clients, lost := test.startCall(t)
	owner, _ := c.GetRoles(room)
	hidden := clients[:2]
	moveToGateway(c, hidden, c.Gateways[0])
	c.Gateways[0].IsStoreBlocked = test.losesGateway
	for _, member := range hidden {
		member.OnlyGateway, member.IsSignallingBlocked = c.Gateways[0], !test.losesGateway
	}
	for _, p := range lost {
		p.BlockedClients = clients[2:]
	}
	cutOffWithoutGateway(c, lost, hidden, !test.isSilent)
	c.Loop.RunFor(delay)
	owner.Restart()
	c.Loop.RunFor(10 * time.Second)
	checkIsForwarded(t, lost[0], hidden[0])
	checkOperationCode(t, c, "end", hidden[0], controltest.CodePending)
}

func TestEndIsPendingIfTheOwnerRestartsInTheFirstSecondOfAPartition(t *testing.T) {
	t.Parallel()
	for _, test := range []holderLossCase{
		{nodeCount: 3, losesGateway: true}, {nodeCount: 3, losesGateway: true, isSilent: true},
		{nodeCount: 6, losesGateway: true, isSilent: true}, {nodeCount: 6}, {nodeCount: 6, isSilent: true},
	} {
		for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprintf("%+v, delay %s", test, delay), func(t *testing.T) { checkEndAfterOwnerRestart(t, test, delay) })
		}
	}
}

func TestEndIsPendingIfANewNodeClaimsTheRoomInAPartitionWithoutAGateway(t *testing.T) {
	t.Parallel()
	checkEndAfterOwnerRestart(t, holderLossCase{nodeCount: 3}, 0)
}

// checkEndAfterAllHoldersAreLost applies fault to both standbys as two members lose their signalling, and restarts the owner after downtime.
func checkEndAfterAllHoldersAreLost(t *testing.T, nodeCount int, downtime time.Duration, fault func(*cluster, []*process, []*client)) {
	t.Helper()
	c, clients, standbys := holderLossCase{nodeCount: nodeCount, lostRanks: []int{1, 2}}.startCall(t)
	c.Loop.RunFor(6 * time.Second)
	owner, _ := c.GetRoles(room)
	clients[0].IsSignallingBlocked, clients[1].IsSignallingBlocked = true, true
	for _, standby := range standbys {
		standby.BlockedClients = clients[2:]
	}
	fault(c, standbys, clients[:2])
	owner.Kill()
	c.Loop.RunFor(downtime)
	owner.Restart()
	c.Loop.RunFor(10 * time.Second)
	if len(c.ListStoppedNodes()) > 0 {
		checkEndIsPendingUntilRetirement(t, c, clients[0])
		return
	}
	checkIsForwarded(t, standbys[0], clients[0])
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
}

func resetStandbys(c *cluster, standbys []*process, hidden []*client) {
	cutOffWithoutGateway(c, standbys, hidden, true)
}

func killStandbysAndClients(_ *cluster, standbys []*process, clients []*client) {
	for _, standby := range standbys {
		standby.Kill()
	}
	for _, member := range clients {
		member.IsOffline = true
	}
}

func TestEndIsPendingAtANewNodeWhetherTheHoldersHaveExitedOrAreCutOff(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 300 * time.Millisecond} {
		checkEndAfterAllHoldersAreLost(t, 3, downtime, resetStandbys)
		checkEndAfterAllHoldersAreLost(t, 3, downtime, killStandbysAndClients)
	}
}

func TestEndAwaitsRetirementAtANewNodeAfterTheHoldersHaveCrashedWithResets(t *testing.T) {
	t.Parallel()
	checkEndAfterAllHoldersAreLost(t, 3, 0, func(c *cluster, standbys []*process, clients []*client) {
		for _, standby := range standbys {
			standby.RefusedPeers = c.Gateways
		}
		c.Loop.RunFor(300 * time.Millisecond)
		killStandbysAndClients(c, standbys, clients)
	})
}

func TestEndIsPendingAfterAPartitionHasLeftTheGatewaysWithoutANode(t *testing.T) {
	t.Parallel()
	checkEndAfterAllHoldersAreLost(t, 3, 1500*time.Millisecond, resetStandbys)
}

func TestEndAwaitsRetirementAtANodeThatDidNotWatchTheExitedHolders(t *testing.T) {
	t.Parallel()
	checkEndAfterAllHoldersAreLost(t, 24, 0, killStandbysAndClients)
}

func TestEndIsPendingAfterMembersHaveQuitBeforeTheirNodesFailedSilently(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{1, 3} {
		c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
		holders := append([]*process{owner}, c.ListStandbys(room)...)
		for _, member := range clients {
			member.IsOffline = true
			member.Disconnect()
		}
		for _, holder := range holders[:lostCount] {
			holder.SetPaused(true)
		}
		c.Loop.RunFor(16 * time.Second)
		checkEndIsPendingUntilRetirement(t, c, clients[0])
	}
}

func TestEndAfterEveryNodeHasCrashedIsConfirmedByTheClientsOrARetirement(t *testing.T) {
	t.Parallel()
	for _, losesGateway := range []bool{false, true} {
		c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
		for _, node := range c.Nodes {
			node.Kill()
		}
		if losesGateway {
			c.Gateways[0].Kill()
		} else {
			clients[0].IsOffline, clients[1].IsOffline = true, true
		}
		owner.Restart()
		c.Loop.RunFor(10 * time.Second)
		if losesGateway {
			checkOperationCode(t, c, "end", clients[0], "")
		} else {
			checkEndIsPendingUntilRetirement(t, c, clients[0])
		}
	}
}

// checkEndAfterMembersVanish applies fault to the owner just as two of three members go offline for good.
func checkEndAfterMembersVanish(t *testing.T, fault func(*process)) {
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients[0].IsOffline, clients[1].IsOffline = true, true
	fault(owner)
	c.Loop.RunFor(time.Minute)
	checkEndIsPendingUntilRetirement(t, c, clients[0])
}

func TestEndAwaitsRetirementAfterSeveralMembersHaveVanishedAtTheOwnersExit(t *testing.T) {
	t.Parallel()
	checkEndAfterMembersVanish(t, (*process).Kill)
}

func TestEndAwaitsRetirementAfterSeveralMembersHaveVanishedWithASilentOwner(t *testing.T) {
	t.Parallel()
	checkEndAfterMembersVanish(t, func(owner *process) { owner.SetPaused(true) })
}

func TestRemovalIsPendingAfterAPartitionHasLeftTheRoomWithoutAnOwner(t *testing.T) {
	t.Parallel()
	checkRemovalAfterLateClaim(t, 6*time.Second)
}

func TestRemovalIsPendingAfterAPromptClaimInAPartitionWithoutAGateway(t *testing.T) {
	t.Parallel()
	checkRemovalAfterLateClaim(t, 0)
}

// checkRemovalAfterLateClaim cuts off every holder of the room with two members. The store is down for claimDelay.
func checkRemovalAfterLateClaim(t *testing.T, claimDelay time.Duration) {
	c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
	holders := append(c.ListStandbys(room), owner)
	clients[0].IsSignallingBlocked, clients[1].IsSignallingBlocked = true, true
	for _, holder := range holders {
		holder.BlockedClients = clients[2:]
	}
	cutOffWithoutGateway(c, holders, clients[:2], false)
	c.IsStoreDown = true
	c.Loop.RunFor(claimDelay)
	c.IsStoreDown = false
	c.Loop.RunFor(10 * time.Second)
	checkIsForwarded(t, owner, clients[0])
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
}

// checkEndAtReplacementNodes applies fault to every node and to Gateways[0], starts new nodes, and ends the room. Two members reach no other process.
func checkEndAtReplacementNodes(t *testing.T, fault func(*cluster)) (owner *process, hidden []*client) {
	c, clients, owner := startAudioCall(t, controltest.Options{})
	moveToGateway(c, clients, c.Gateways[1])
	hidden = clients[:2]
	for _, member := range hidden {
		member.IsSignallingBlocked = true
	}
	fault(c)
	c.Loop.RunFor(15 * time.Second)
	side := append(slices.Clone(c.Nodes), c.Gateways[0])
	for range 3 {
		node := c.AddNode()
		node.BlockedClients, node.RefusedPeers = hidden, side
	}
	c.Loop.RunFor(10 * time.Second)
	if len(c.ListStoppedNodes()) > 0 {
		checkEndIsPendingUntilRetirement(t, c, clients[0])
	} else {
		checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	}
	return owner, hidden
}

func TestEndIsPendingAtNewNodesIfAProxyHasCutOffTheOldOnesWithAGateway(t *testing.T) {
	t.Parallel()
	owner, hidden := checkEndAtReplacementNodes(t, func(c *cluster) {
		side := append(slices.Clone(c.Nodes), c.Gateways[0])
		cutOff(c, side, true)
		for _, p := range side {
			p.IsStoreBlocked = true
			p.CloseConnection(c.Gateways[1])
		}
	})
	checkIsForwarded(t, owner, hidden[0])
}

func TestEndAwaitsRetirementAtNewNodesAfterTheOldOnesAndAGatewayHaveExited(t *testing.T) {
	t.Parallel()
	checkEndAtReplacementNodes(t, func(c *cluster) {
		for _, node := range c.Nodes {
			node.Kill()
		}
		c.Loop.RunAfter(10*time.Second, c.Gateways[0].Kill)
	})
}
