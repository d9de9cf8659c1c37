package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// restartStore restarts the whole store from image. The processes in restarted end before that, and start after it.
func restartStore(c *cluster, image *memstore.Database, restarted ...*process) {
	for _, p := range restarted {
		p.Kill()
	}
	c.IsStoreDown = true
	c.Loop.RunFor(time.Second)
	image = image.Clone()
	image.ID = store.NewRestartID(c.Database.ID, uint32(c.Database.GetRevision()))
	c.Database.Restore(image)
	c.IsStoreDown = false
	for _, p := range restarted {
		p.Restart()
	}
}

// checkRequestsWait fails unless the newcomers have not joined, and each gateway refuses a read with the address of missing.
func checkRequestsWait(t *testing.T, c *cluster, missing *process, newcomers ...*client) {
	t.Helper()
	for _, gateway := range c.Gateways {
		committed, err := readThroughGateway(c, gateway)
		if err == nil || err.Code != protocol.ErrorUnavailable || !strings.Contains(err.Message, missing.Address) {
			t.Fatalf("%s read version %d with error %v, expected unavailable naming %s", gateway.Address, committed.Version, err, missing.Address)
		}
	}
	for _, newcomer := range newcomers {
		if newcomer.MemberID != 0 {
			t.Fatalf("%s is member %d, expected its join to wait", newcomer.Claims.Identity, newcomer.MemberID)
		}
	}
}

func TestRollbackIsNotServedWhileItsOnlyWitnessesAreUnreachable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		isRefusal bool
		// addedNodeCount nodes register after the rollback, and so raise the revision above that of the witnesses.
		addedNodeCount int
	}{{name: "silent"}, {name: "refusing", isRefusal: true}, {name: "later writes", addedNodeCount: 8}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			image := h.Database.Clone()
			h.clients = append(h.clients, h.NewClient(room).Start())
			h.WaitUntilProtected(2*time.Second, room, 4)
			expected, earlier, lostRevision := h.ReadRoster(room).Changes, h.ReadGeneration(), h.Database.GetRevision()
			h.setHoldersReachable(false, test.isRefusal)
			restartStore(h.cluster, image, h.others...)
			for range test.addedNodeCount {
				h.others = append(h.others, h.AddNode())
			}
			h.setHoldersReachable(false, test.isRefusal)
			newcomer, unrelated := h.NewClient(room).Start(), h.NewClient("unrelated").Start()
			h.Loop.RunFor(50 * time.Second)
			checkRequestsWait(t, h.cluster, h.holders[0], newcomer, unrelated)
			if revision := h.Database.GetRevision(); test.addedNodeCount > 0 && revision <= lostRevision {
				t.Fatalf("the store has revision %d, expected more than the lost %d", revision, lostRevision)
			}

			h.setHoldersReachable(true, false)
			h.WaitUntil(5*time.Second, "the newcomer is member 5", func() bool { return newcomer.MemberID == 5 })
			if actual := h.ReadRoster(room).Changes; !slices.Equal(actual[:4], expected) || !h.ReadGeneration().Replaces(earlier.ID) {
				t.Fatalf("log is %+v in %+v, expected it to start with %+v in a new generation", actual, h.ReadGeneration(), expected)
			}
			h.Loop.RunFor(5 * time.Second)
			checkRoomWorks(t, h.cluster, append(h.clients, newcomer))
			checkSessionCount(t, h.clients, 1)
		})
	}
}

func TestStoreRestartWithoutALossKeepsItsGenerationAndTokens(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                                    string
		restartsAll, losesNode, keepsOneGateway bool
	}{
		{name: "only the store"},
		{name: "with a lost node", losesNode: true},
		{name: "every process", restartsAll: true},
		{name: "every process but one gateway, with a lost node", restartsAll: true, losesNode: true, keepsOneGateway: true},
		{name: "every process, with a lost node", restartsAll: true, losesNode: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			clients, newcomer := c.StartRoom(room, 2), c.NewClient("other")
			c.Loop.RunFor(2 * time.Second)
			earlier, lost := c.ReadGeneration(), c.Nodes[0]
			var restarted []*process
			if test.restartsAll {
				restarted = slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool {
					return test.losesNode && p == lost || test.keepsOneGateway && p == c.Gateways[0]
				})
			}
			if test.losesNode {
				lost.Kill()
			}
			restartStore(c, c.Database, restarted...)
			newcomer.Start()
			if test.restartsAll && test.losesNode && !test.keepsOneGateway {
				c.Loop.RunFor(20 * time.Second)
				checkRequestsWait(t, c, lost, newcomer)
				c.RetireNodes(lost)
			}
			t.Logf("the join took %s", c.WaitUntil(time.Second, "the newcomer joins", newcomer.IsConfirmed))
			c.Loop.RunFor(5 * time.Second)
			checkRoomWorks(t, c, clients)
			if actual := c.ReadGeneration(); actual.ID != earlier.ID || actual.MinIssueMillis != earlier.MinIssueMillis || actual.StoreID != c.Database.ID {
				t.Fatalf("the generation is %+v, expected %+v with StoreID %d", actual, earlier, c.Database.ID)
			}
		})
	}
}

func TestRollbackDuringTheVerificationOfARestartStartsAGeneration(t *testing.T) {
	t.Parallel()
	for _, losesRoom := range []bool{false, true} {
		t.Run(fmt.Sprint("losesRoom ", losesRoom), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			c.Loop.RunFor(2 * time.Second)
			image, earlier, late := c.Database.Clone(), c.ReadGeneration(), c.Nodes[0]
			if losesRoom {
				c.StartRoom(room, 2)
			}
			late.Kill()
			restartStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
			c.WaitUntil(5*time.Second, "the restart awaits the reports", func() bool { return c.ReadGeneration().RestartRevision != 0 })
			c.Loop.RunFor(time.Second)
			restartStore(c, image, late)
			c.WaitUntil(10*time.Second, "the next generation is open", func() bool {
				record := c.ReadGeneration()
				return record.Replaces(earlier.ID) && !record.IsWaiting
			})
			c.WaitUntil(5*time.Second, "a newcomer joins", c.NewClient("other").Start().IsConfirmed)
		})
	}
}

// copyStore restarts the store from a copy of image's directories. A further restart follows before any process sees that.
func copyStore(c *cluster, image *memstore.Database, restarted ...*process) {
	c.Database.ID = store.NewRestartID(store.NewCopyID(c.Database.ID), 1<<15)
	restartStore(c, image, restarted...)
}

func TestCopyThatNoProcessCanVerifyCountsAsALoss(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	image, token := c.Database.Clone(), c.SignToken(member.Claims)
	lost := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the second member joins", lost.IsConfirmed)
	checkOperationCode(t, c, "remove", member, "")
	lost.IsOffline = true
	copyStore(c, image, slices.Concat(c.Nodes, c.Gateways)...)
	c.Loop.RunFor(5 * time.Second)
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], member)
	checkTokenIsRefused(t, c, token, protocol.ErrorTokenExpired)
	newcomer := c.NewClient(room).Start()
	if c.WaitUntil(time.Second, "a newcomer joins without an operator", newcomer.IsConfirmed); newcomer.MemberID <= lost.MemberID {
		t.Errorf("the newcomer is member %d, expected more than the lost %d", newcomer.MemberID, lost.MemberID)
	}
}

func TestCopyThatOnlyADrainedNodeCanVerifyKeepsItsGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	expected, drained := c.ReadGeneration(), c.Nodes[0]
	drained.Run(func() { drained.Node.Drain(func() {}) })
	c.Loop.RunFor(10 * time.Second)
	// The store has new addresses, and the node's first replies are late.
	drained.IsStoreBlocked = true
	drained.SetPaused(true)
	copyStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
	c.Loop.RunFor(500 * time.Millisecond)
	drained.SetPaused(false)
	c.Loop.RunFor(time.Second)
	if actual := c.ReadGeneration(); actual.ID != expected.ID || actual.RestartRevision != 0 {
		t.Fatalf("the generation is %+v, expected %s with a verified restart", actual, expected.ID)
	}
}

func TestCopyThatARunningProcessVerifiesKeepsItsGeneration(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := c.StartRoom(room, 2), c.ReadGeneration()
	for _, restartWithFault := range []func(){
		func() { copyStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...) },
		func() { restartStore(c, c.Database, slices.Concat(c.Nodes, c.Gateways)...) },
	} {
		restartWithFault()
		c.Loop.RunFor(10 * time.Second)
		checkRoomWorks(t, c, clients)
		if actual := c.ReadGeneration(); actual.ID != expected.ID || actual.StoreID != c.Database.ID {
			t.Fatalf("the generation is %+v, expected %s with StoreID %d", actual, expected.ID, c.Database.ID)
		}
	}
}
