package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// heldRoom is a call on three nodes of a cluster whose fourth node has no copy of it.
type heldRoom struct {
	*cluster
	clients         []*client
	holders, others []*process
	// image is the store from before the last member joined.
	image *memstore.Database
}

func startHeldRoom(t *testing.T) *heldRoom {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	h := &heldRoom{cluster: c, clients: c.StartRoom(room, 2), holders: slices.Clone(c.Nodes), image: c.Database.Clone()}
	h.clients = append(h.clients, c.NewClient(room).Start())
	c.WaitUntilProtected(2*time.Second, room, 3)
	h.others = append([]*process{c.AddNode()}, c.Gateways...)
	// The gateways are no longer new.
	c.Loop.RunFor(time.Minute)
	if _, isStandby := h.others[0].FindStandbyRoom(room); isStandby {
		t.Fatalf("%s has become a standby", h.others[0].Address)
	}
	return h
}

func (h *heldRoom) setHoldersReachable(isReachable, isRefusal bool) {
	for _, holder := range h.holders {
		holder.IsStoreBlocked, holder.RefusedPeers = !isReachable, nil
		holder.SetBlockedPeers()
		if !isReachable && isRefusal {
			holder.RefusedPeers = h.others
		} else if !isReachable {
			holder.SetBlockedPeers(h.others...)
		}
	}
}

func checkLeaveReason(t *testing.T, member *client, expected protocol.LeaveReason) {
	t.Helper()
	if !member.HasLeft || member.Errors[len(member.Errors)-1].LeaveReason != expected {
		t.Fatalf("%s has the errors %+v, expected the last to have leaveReason %q", member.Claims.Identity, member.Errors, expected)
	}
}

func TestRoomWaitsForItsUnreachableNodes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                                  string
		isRefusal, isRollback, restartsOthers bool
	}{
		{name: "silent"},
		{name: "refusing", isRefusal: true},
		{name: "silent after a rollback", isRollback: true},
		{name: "unknown to every other process", restartsOthers: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			expected := h.ReadRoster(room).Changes
			h.setHoldersReachable(false, test.isRefusal)
			if !test.isRollback {
				h.image = memstore.New()
			}
			if test.restartsOthers {
				h.ExpectsData = true
				for _, other := range h.others {
					other.Kill()
				}
			}
			loseStore(h.cluster, h.image)
			if test.restartsOthers {
				for _, other := range h.others {
					other.Restart()
				}
			}
			h.Loop.RunFor(2 * time.Second)
			newcomer, unrelated := h.NewClient(room).Start(), h.NewClient("unrelated").Start()
			h.Loop.RunFor(51 * time.Second)
			for _, gateway := range h.Gateways {
				if committed, err := readThroughGateway(h.cluster, gateway); err == nil || newcomer.MemberID+unrelated.MemberID != 0 {
					t.Fatalf("%s read %+v, and the newcomer is member %d; expected both to wait", gateway.Address, committed, newcomer.MemberID)
				}
			}
			h.setHoldersReachable(true, false)
			h.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
			h.WaitUntil(5*time.Second, "another room opens", unrelated.IsAttached)
			if actual := h.ReadRoster(room).Changes; !slices.Equal(actual[:3], expected) {
				t.Fatalf("log is %+v, expected it to start with %+v", actual, expected)
			}
			h.Loop.RunFor(5 * time.Second)
			checkRoomWorks(t, h.cluster, append(h.clients, newcomer))
			checkSessionCount(t, h.clients, 1)
		})
	}
}

func TestMembersLearnThatNoCopyIsLeft(t *testing.T) {
	t.Parallel()
	for _, restartsHolders := range []bool{false, true} {
		t.Run(fmt.Sprintf("nodes restart %t", restartsHolders), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			h.IsStoreDown = true
			for _, holder := range h.holders {
				if holder.Kill(); restartsHolders {
					holder.Restart()
				}
			}
			for _, member := range h.clients {
				member.SilenceTimeout = time.Second
			}
			loseStore(h.cluster, memstore.New())
			if !restartsHolders {
				h.RetireNodes(h.holders...)
			}
			h.WaitUntil(5*time.Second, "every member has left", func() bool {
				return !slices.ContainsFunc(h.clients, func(member *client) bool { return !member.HasLeft })
			})
			for _, member := range h.clients {
				checkLeaveReason(t, member, protocol.LeaveRosterLost)
			}
			if version := h.ReadRoster(room).Version; version != 0 || len(h.ListOwners(room)) > 0 {
				t.Fatalf("room has version %d and %d owners, expected no resume to create it", version, len(h.ListOwners(room)))
			}
			newcomer := h.NewClient(room).Start()
			h.WaitUntil(5*time.Second, "a newcomer has a new member ID", func() bool { return newcomer.MemberID > 3 })
		})
	}
}

func TestOnlyRetirementEndsTheWaitForSilentNodes(t *testing.T) {
	t.Parallel()
	h := startHeldRoom(t)
	h.IsStoreDown = true
	for _, holder := range h.holders {
		holder.SetPaused(true)
	}
	for _, member := range h.clients {
		member.SilenceTimeout = time.Second
	}
	loseStore(h.cluster, memstore.New())
	h.Loop.RunFor(12 * time.Minute)
	for index, holder := range h.holders {
		h.Loop.RunFor(2 * time.Second)
		if status := readGenerationStatus(t, h.cluster); status.IsOpen || len(status.MissingNodes) != len(h.holders)-index || h.clients[0].HasLeft {
			t.Fatalf("after %d retirements the generation is %+v, and the member's errors are %v", index, status, h.clients[0].Errors)
		}
		for _, wait := range []string{h.Gateways[0].Gateway.GetStatus().GenerationWait, h.others[0].Node.GetStatus().GenerationWait} {
			if !strings.Contains(wait, holder.Address) || !strings.Contains(wait, "steadycall admin retire") {
				t.Fatalf("the wait is described as %q, expected %s and the command", wait, holder.Address)
			}
		}
		h.RetireNodes(holder)
	}
	h.WaitUntil(5*time.Second, "a member has left", func() bool { return h.clients[0].HasLeft })
	checkLeaveReason(t, h.clients[0], protocol.LeaveRosterLost)

	// The operator was wrong. The nodes return without their rooms.
	expectedID := h.ReadGeneration().ID
	for _, holder := range h.holders {
		holder.SetPaused(false)
	}
	waitForNodeRecordCount(h.cluster, 4)
	h.Loop.RunFor(5 * time.Second)
	if actualID := h.ReadGeneration().ID; actualID != expectedID || len(h.ListOwners(room)) > 0 || h.ReadRoster(room).Version != 0 {
		t.Fatalf("the generation is %s with %d owners of the room, expected %s with none", actualID, len(h.ListOwners(room)), expectedID)
	}
}

func readGenerationStatus(t *testing.T, c *cluster) (status gateway.GenerationStatus) {
	t.Helper()
	isDone := false
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.GetGeneration(func(result gateway.GenerationStatus, err *protocol.Error) { status, isDone = result, err == nil })
	})
	c.WaitUntil(time.Second, "the gateway has read the generation", func() bool { return isDone })
	return status
}

func TestGenerationIgnoresTheClocksOfNodes(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-15 * time.Minute, 15 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			for _, node := range c.Nodes {
				node.StepClock(skew)
				node.Restart()
			}
			c.Loop.RunFor(time.Minute)
			earlierToken := c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada"})
			// The gateways hear of the loss from a node.
			for _, gateway := range c.Gateways {
				gateway.IsStoreBlocked = true
				c.Loop.RunAfter(3*time.Second, func() { gateway.IsStoreBlocked = false })
			}
			c.Nodes[0].SetPaused(true)
			loseStore(c, memstore.New())
			newcomer := c.NewClient(room).Start()
			if c.Loop.RunFor(40 * time.Second); newcomer.MemberID != 0 {
				t.Fatal("the join has committed while a node is silent")
			}
			c.RetireNodes(c.Nodes[0])
			c.WaitUntil(2*time.Second, "the join commits", newcomer.IsAttached)
			checkTokenIsRefused(t, c, earlierToken, protocol.ErrorTokenExpired)
		})
	}
}

// The members' signalling is on the far side of the partition too, so only the owner's heartbeat replies have told of the room.
func TestNewcomerWaitsForRoomWhoseMembersDoNotResume(t *testing.T) {
	t.Parallel()
	for _, isRollback := range []bool{false, true} {
		t.Run(fmt.Sprintf("rollback %t", isRollback), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			for _, member := range h.clients {
				member.OnlyGateway = h.Gateways[0]
				member.Disconnect()
			}
			h.Loop.RunFor(time.Second)
			h.others = []*process{h.others[0], h.Gateways[1]}
			h.Gateways[0].SetBlockedPeers(h.others...)
			h.Gateways[0].IsStoreBlocked = true
			h.setHoldersReachable(false, false)
			if !isRollback {
				h.image = memstore.New()
			}
			loseStore(h.cluster, h.image)
			newcomer := h.NewClient(room)
			newcomer.OnlyGateway = h.Gateways[1]
			newcomer.Start()
			h.Loop.RunFor(50 * time.Second)
			h.Gateways[0].SetBlockedPeers()
			h.Gateways[0].IsStoreBlocked = false
			h.setHoldersReachable(true, false)
			h.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
			checkRoomWorks(t, h.cluster, append(h.clients, newcomer))
		})
	}
}

// createRoomTwice has a newcomer join while no reachable process knows of the room, and then heals the network.
func (h *heldRoom) createRoomTwice(outage time.Duration) (newcomer *client) {
	h.setHoldersReachable(false, false)
	for _, member := range h.clients {
		member.IsOffline = true
	}
	for _, other := range h.others {
		other.Kill()
	}
	loseStore(h.cluster, memstore.New())
	for _, other := range h.others {
		other.Restart()
	}
	newcomer = h.NewClient(room).Start()
	h.Loop.RunFor(outage)
	h.setHoldersReachable(true, false)
	for _, member := range h.clients {
		member.IsOffline = false
	}
	h.Loop.RunFor(35 * time.Second)
	return newcomer
}

func TestRosterSurvivesNewcomerWhenNoReachableProcessKnowsOfTheRoom(t *testing.T) {
	t.Parallel()
	h := startHeldRoom(t)
	h.ExpectsData = true
	h.createRoomTwice(5 * time.Second)
	if members := h.ReadRoster(room).Members; len(members) != 4 {
		t.Fatalf("members are %+v, expected the three of the call and the newcomer", members)
	}
}

func TestRoomThatWasCreatedTwiceEndsWithOneRoster(t *testing.T) {
	t.Parallel()
	for index := range 12 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			// Each takeover raises the first room's epochs.
			for range index % 3 {
				owner, _ := h.GetRoles(room)
				owner.Restart()
				h.Loop.RunFor(3 * time.Second)
			}
			newcomer := h.createRoomTwice(2*time.Second + time.Duration(index)*370*time.Millisecond)
			for _, member := range h.clients {
				checkLeaveReason(t, member, protocol.LeaveRosterLost)
			}
			h.WaitUntilProtected(5*time.Second, room, 1)
			checkRoomWorks(t, h.cluster, []*client{newcomer})
		})
	}
}

func TestOnlyAnOperatorOpensAGenerationWhoseNodesNobodyKnows(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	c.ExpectsData = true
	restartWithStore(c, memstore.New())
	c.Loop.RunFor(time.Minute)
	if status := readGenerationStatus(t, c); !status.NeedsOperator || !strings.Contains(status.Wait, "open-generation") || member.HasLeft {
		t.Fatalf("the generation is %+v and the member's errors are %v, expected both to wait", status, member.Errors)
	}
	c.OpenGeneration()
	c.WaitUntil(2*time.Second, "the member has left", func() bool { return member.HasLeft })
	checkLeaveReason(t, member, protocol.LeaveRosterLost)
	c.StartRoom(room, 1)
}

func TestOpenGenerationSparesANodeThatAnswers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	c.Nodes[0].IsStoreBlocked = true
	c.Nodes[0].SetBlockedPeers(c.Nodes[1:]...)
	c.Nodes[1].Kill()
	loseStore(c, memstore.New())
	var refusal *protocol.Error
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.OpenGeneration(func(_ gateway.GenerationStatus, err *protocol.Error) { refusal = err })
	})
	c.Loop.RunFor(10 * time.Second)
	if refusal == nil || !strings.Contains(refusal.Message, "sfu-0") || strings.Contains(refusal.Message, "sfu-1") {
		t.Fatalf("the request ended with %v, expected it to name only sfu-0", refusal)
	}
	c.Nodes[0].IsStoreBlocked = false
	c.WaitUntil(2*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
}

func TestMembersOfAnEmptyClusterLearnThatTheirRosterIsLost(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member, earlierID := c.StartRoom(room, 1)[0], c.ReadGeneration().ID
	restartWithStore(c, memstore.New())
	c.WaitUntil(35*time.Second, "the member has left", func() bool { return member.HasLeft })
	checkLeaveReason(t, member, protocol.LeaveRosterLost)
	if record := c.ReadGeneration(); record.ID == earlierID || record.IsWaiting {
		t.Fatalf("the generation is %+v, expected an open one other than %s", record, earlierID)
	}
}

func TestExitDuringTheOutageDoesNotDelayTheGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, 2)
	c.IsStoreDown = true
	stopNodes(c, c.ListOwners(room)...)
	c.Loop.RunFor(5 * time.Minute)
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	checkRoomWorks(t, c, clients)
}

func TestGenerationOfSeveralCellsAwaitsEachNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 150})
	clients := c.StartRoom(room, 2)
	bystander := c.Nodes[slices.IndexFunc(c.Nodes, func(node *process) bool {
		return !slices.Contains(append(c.ListOwners(room), c.ListStandbys(room)...), node)
	})]
	bystander.SetPaused(true)
	loseStore(c, memstore.New())
	c.Loop.RunFor(2 * time.Second)
	if status := readGenerationStatus(t, c); status.NeedsOperator || len(status.MissingNodes) != 1 || status.MissingNodes[0].Name != bystander.Address {
		t.Fatalf("the generation is %+v, expected it to await only %s", status, bystander.Address)
	}
	bystander.SetPaused(false)
	checkRoomWorks(t, c, clients)
}

func TestGenerationIsInJoinedTokensWebhooksAndReads(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	var ids []string
	for range 2 {
		member.Disconnect()
		c.Loop.RunFor(time.Second)
		checkRoomWorks(t, c, []*client{member})
		c.Loop.RunFor(time.Second)
		claims, _ := c.Keyring.VerifyResumeToken(member.ResumeToken)
		committed, _ := readThroughGateway(c, c.Gateways[0])
		expected, actual := c.ReadGeneration().ID, []string{claims.Generation, committed.Generation, c.Events[len(c.Events)-1].Generation}
		if slices.Contains(ids, expected) || !slices.Equal(actual, slices.Repeat([]string{expected}, 3)) {
			t.Fatalf("the resume token, the read and the webhook have the generations %q, expected %q and none of %q", actual, expected, ids)
		}
		ids = append(ids, expected)
		loseStore(c, memstore.New())
		c.Loop.RunFor(time.Second)
	}
}

func TestExistingDataOpensAsTheFirstGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	claims, _ := c.Keyring.VerifyResumeToken(member.ResumeToken)
	claims.Generation = ""
	member.ResumeToken = c.Keyring.SignResumeToken(claims)
	image := c.Database.Clone()
	image.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: schema.GenerationKey}}})
	c.ExpectsData = true
	restartWithStore(c, image)
	checkRoomWorks(t, c, []*client{member})
	if record := c.ReadGeneration(); record.ID != generation.FirstID || record.CheckToken(protocol.TokenPeriod{}) != nil {
		t.Fatalf("the generation is %+v, expected %q without a refusal of undated tokens", record, generation.FirstID)
	}
}

// No process survives, so only the store's ID shows that its recovery may have lost writes.
func TestIncompleteRecoveryStartsAGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	image := c.Database.Clone()
	checkOperationCode(t, c, "remove", member, "")
	image.ID++
	restartWithStore(c, image)
	c.Loop.RunFor(2 * time.Second)
	c.OpenGeneration()
	checkMemberCount(t, c, 0)
	checkTokenIsRefused(t, c, member.Join.Token, protocol.ErrorTokenExpired)
	resume := &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 9}
	if err := sendFirstMessage(t, c, protocol.ClientMessage{Resume: resume}); err.LeaveReason != protocol.LeaveRosterLost {
		t.Fatalf("the removed member's resume got %v, expected the reason %s", err, protocol.LeaveRosterLost)
	}
}

func TestResumeTokenRevealsARollbackThatNoProcessHasSeen(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	image := c.Database.Clone()
	member, removed := c.StartRoom(room, 1)[0], c.StartRoom("other", 1)[0]
	restartWithStore(c, image)
	c.WaitUntil(5*time.Second, "both members have left", func() bool { return member.HasLeft && removed.HasLeft })
	checkLeaveReason(t, member, protocol.LeaveRosterLost)
	if record := c.ReadGeneration(); len(record.Ancestors) != 1 || record.MinIssueMillis == 0 {
		t.Fatalf("the generation is %+v, expected exactly one successor", record)
	}
}

func TestOutageAndRestartsStartNoGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expectedID := c.StartRoom(room, 2), c.ReadGeneration().ID
	c.ExpectsData = true
	loseStore(c, c.Database)
	checkRoomWorks(t, c, clients)
	restartWithStore(c, c.Database.Clone())
	checkRoomWorks(t, c, clients)
	if actualID := c.ReadGeneration().ID; actualID != expectedID {
		t.Fatalf("the generation is %s, expected %s", actualID, expectedID)
	}
}

func TestEndPrevailsOverAStandbyThatWasCutOffLongBeforeTheLoss(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	standby := c.ListStandbys(room)[1]
	standby.SetPaused(true)
	for _, member := range clients {
		member.IsOffline = true
	}
	c.WaitUntil(time.Minute, "every member has timed out", func() bool { return len(c.ReadRoster(room).Members) == 0 })
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	for _, peer := range slices.Concat(c.Nodes, c.Gateways) {
		if peer != standby {
			standby.ResetConnection(peer)
		}
	}
	loseStore(c, memstore.New())
	standby.SetPaused(false)
	c.WaitUntil(2*time.Second, "the generation is open", func() bool { record := c.ReadGeneration(); return record.ID != "" && !record.IsWaiting })
	checkMemberCount(t, c, 0)
}

func TestFirstInstallationWaitsOnceAMemberOfAnUnknownGenerationResumes(t *testing.T) {
	t.Parallel()
	h := startHeldRoom(t)
	h.setHoldersReachable(false, false)
	for _, member := range h.clients {
		member.OnlyGateway = h.Gateways[0]
	}
	for _, other := range h.others {
		other.Kill()
	}
	loseStore(h.cluster, memstore.New())
	for _, other := range h.others {
		other.Restart()
	}
	h.AddNode().SetBlockedPeers(h.holders...)
	h.Loop.RunFor(2 * time.Second)
	newcomer := h.NewClient(room)
	newcomer.OnlyGateway = h.Gateways[1]
	newcomer.Start()
	h.Loop.RunFor(10 * time.Second)
	if status := readGenerationStatus(t, h.cluster); !status.IsOpen || status.Wait == "" {
		t.Errorf("the status is %+v, expected an open generation with a Wait", status)
	}
	h.setHoldersReachable(true, false)
	h.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
}

func TestGenerationStatusSaysWhetherUndatedTokensJoin(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	for _, isInitial := range []bool{true, false} {
		if status := readGenerationStatus(t, c); status.AcceptsUndatedTokens != isInitial || status.MinIssueTime.IsZero() || status.Wait != "" {
			t.Errorf("the status is %+v, expected a MinIssueTime, no Wait and AcceptsUndatedTokens %t", status, isInitial)
		}
		loseStore(c, memstore.New())
		c.Loop.RunFor(3 * time.Second)
	}
}
