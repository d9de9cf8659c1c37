package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startRemoval removes a member from a room that has another, and returns a new join with the revoked token.
func startRemoval(t *testing.T, c *controltest.Cluster) (revoked protocol.ClientMessage, other *controltest.Client) {
	t.Helper()
	other = c.StartRoom(room, 1)[0]
	revoked = newLongJoin(t, c, "used", c.Loop.Now().ToStandard())
	checkJoined(t, sendFirstMessage(c, revoked))
	removeIdentity(t, c, "ada")
	revoked.Join.RequestID = "again"
	return revoked, other
}

// checkJoinPredatesLoss expects the refusal that replaces a revocation of which no node has a copy.
func checkJoinPredatesLoss(t *testing.T, c *controltest.Cluster, join protocol.ClientMessage) {
	t.Helper()
	socket := sendFirstMessage(c, join)
	c.Loop.RunFor(50 * time.Millisecond)
	checkError(t, socket, protocol.ErrorTokenExpired, "store lost data", true)
}

func TestRemovalInLongEndedRoomSurvivesLossOfStore(t *testing.T) {
	for name, test := range map[string]struct{ isRollback, restartsNodes bool }{
		"wipe": {}, "rollback": {isRollback: true}, "wipe after a rolling restart": {restartsNodes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, image := controltest.New(t, controltest.Options{}), memstore.New()
			if test.isRollback {
				c.StartRoom(room, 1)[0].Leave()
				image = c.Database.Clone()
			}
			revoked, other := startRemoval(t, c)
			other.Leave()
			c.Loop.RunFor(roster.Retention + time.Minute)
			if test.restartsNodes {
				for _, node := range slices.Clone(c.Nodes) {
					node.Run(func() { node.Node.Drain(node.Kill) })
					c.Loop.RunFor(5 * time.Second)
					node.Restart()
					c.Loop.RunFor(10 * time.Second)
				}
			}
			c.Database.Restore(image)
			c.Loop.RunFor(10 * time.Second)
			if test.restartsNodes {
				checkJoinPredatesLoss(t, c, revoked)
			} else {
				checkJoinIsRevoked(t, c, revoked)
			}
			checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "invited")))
		})
	}
}

func TestRemovalSurvivesForwardStepOfNodeClocks(t *testing.T) {
	for name, hasEnded := range map[string]bool{"live room": false, "ended room": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const step = 2 * roster.MinRemovalLifetime
			c := controltest.New(t, controltest.Options{})
			revoked, other := startRemoval(t, c)
			for _, node := range c.Nodes {
				node.StepClock(step)
			}
			if hasEnded {
				other.Leave()
				c.Loop.RunFor(roster.Retention + 3*time.Minute)
			} else {
				other.Publish(protocol.Publishing{Screen: true})
				c.Loop.RunFor(time.Second)
				checkJoinIsRevoked(t, c, revoked)
			}
			for _, node := range c.Nodes {
				node.StepClock(-step)
			}
			checkJoinIsRevoked(t, c, revoked)
		})
	}
}

func TestRemovalSurvivesNodesThatStartWithClockFarAhead(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	revoked, _ := startRemoval(t, c)
	for _, step := range []time.Duration{2 * roster.MinRemovalLifetime, -2 * roster.MinRemovalLifetime} {
		for _, node := range c.Nodes {
			node.StepClock(step)
			node.Restart()
		}
		c.Loop.RunFor(10 * time.Second)
	}
	checkJoinIsRevoked(t, c, revoked)
}

func TestRemovalExpiresWhenTheStoreClockHasPassedItsExpiry(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	_, other := startRemoval(t, c)
	other.Leave()
	c.Loop.RunFor(10 * time.Second)
	setStoreClock(c, roster.MinRemovalLifetime+time.Hour)
	c.WaitUntil(roster.Retention+3*time.Minute, "the room is deleted", func() bool { return c.ReadRoster(room).Version == 0 })
}

func TestRemovalSurvivesProcessesThatAllStartWithClockFarAhead(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	revoked := startRemovalInEndedRoom(t, c)
	for _, step := range []time.Duration{2 * roster.MinRemovalLifetime, -2 * roster.MinRemovalLifetime} {
		for _, process := range slices.Concat(c.Nodes, c.Gateways) {
			process.StepClock(step)
			process.Restart()
		}
		c.Loop.RunFor(roster.Retention + 3*time.Minute)
	}
	checkJoinIsRevoked(t, c, revoked)
}

// A node that has not read the clock since the loss must not compare a new expiry with the earlier time.
func TestRemovalAfterALossOfTheStoreClockHolds(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*time.Second; delay += time.Second {
		c := controltest.New(t, controltest.Options{})
		setStoreClock(c, 10*roster.MinRemovalLifetime)
		c.Loop.RunFor(5 * time.Second)
		for _, node := range c.Nodes {
			c.Loop.RunFor(1500 * time.Millisecond)
			node.Restart()
		}
		c.Loop.RunFor(10*time.Second + delay)
		c.Database.Restore(memstore.New())
		c.Loop.RunFor(2 * time.Second)
		revoked, other := startRemoval(t, c)
		c.ListOwners(room)[0].Kill()
		other.Publish(protocol.Publishing{Screen: true})
		c.Loop.RunFor(10 * time.Second)
		checkJoinIsRevoked(t, c, revoked)
	}
}

func setStoreClock(c *controltest.Cluster, elapsed time.Duration) {
	executeOperations(c, schema.NewPut(schema.ClockKey, storeclock.Time(0).Add(elapsed)))
}

func executeOperations(c *controltest.Cluster, operations ...store.Operation) store.Result {
	return c.Database.Apply(store.Transaction{Then: operations})
}

// startRemovalInEndedRoom is startRemoval, and returns after the room's release.
func startRemovalInEndedRoom(t *testing.T, c *controltest.Cluster) protocol.ClientMessage {
	t.Helper()
	revoked, other := startRemoval(t, c)
	other.Leave()
	c.Loop.RunFor(10 * time.Second)
	return revoked
}

// deleteRoomAsOlderProgram deletes what the scan of an earlier release does, and restarts the nodes as the upgrade does.
func deleteRoomAsOlderProgram(c *controltest.Cluster) {
	executeOperations(c, store.Operation{Kind: store.Delete, Key: schema.GetHeaderKey(room)}, schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix(room)))
	for _, node := range c.Nodes {
		node.Restart()
	}
}

func TestRemovalSurvivesDeletionOfItsRoomByOlderProgram(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	revoked := startRemovalInEndedRoom(t, c)
	deleteRoomAsOlderProgram(c)
	checkJoinIsRevoked(t, c, revoked)
}

func TestRepairedRemovalSurvivesLossOfStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	revoked := startRemovalInEndedRoom(t, c)
	deleteRoomAsOlderProgram(c)
	c.Loop.RunFor(130 * time.Second)
	c.Database.Restore(memstore.New())
	c.Loop.RunFor(10 * time.Second)
	checkJoinIsRevoked(t, c, revoked)
}

func TestRemovalSurvivesHeaderThatOlderProgramHasWritten(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	revoked := startRemovalInEndedRoom(t, c)
	key := schema.GetHeaderKey(room)
	header, err := schema.Decode[roster.Header](executeOperations(c, store.Operation{Kind: store.Get, Key: key}).Entries[0][0])
	if err != nil {
		t.Fatal(err)
	}
	header.RemovalExpiry, header.WriteTime = 0, c.Loop.Now()
	executeOperations(c, schema.NewPut(key, header))
	c.Loop.RunFor(roster.Retention + 3*time.Minute)
	checkJoinIsRevoked(t, c, revoked)
}

func TestExpiredRemovalWithoutAHeaderIsDeleted(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	startRemovalInEndedRoom(t, c)
	deleteRoomAsOlderProgram(c)
	setStoreClock(c, roster.MinRemovalLifetime+time.Hour)
	c.WaitUntil(3*time.Minute, "the removal is deleted", func() bool {
		return len(executeOperations(c, schema.NewPrefixOperation(store.Get, schema.RemovalPrefix)).Entries[0]) == 0
	})
}

func TestRemovalSurvivesLossOfStoreAfterAllNodesRestartTogether(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	revoked := startRemovalInEndedRoom(t, c)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(70 * time.Second)
	c.Database.Restore(memstore.New())
	c.Loop.RunFor(10 * time.Second)
	checkJoinPredatesLoss(t, c, revoked)
}

func TestRemovalThatWasLoadedFromTheStoreSurvivesLaterRestartsAndLossOfStore(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		for _, nodeCount := range []int{3, 6} {
			t.Run(fmt.Sprintf("drain %t, %d nodes", isDrain, nodeCount), func(t *testing.T) {
				t.Parallel()
				c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
				revoked := startRemovalInEndedRoom(t, c)
				for _, node := range c.Nodes {
					node.Restart()
				}
				c.Loop.RunFor(5 * time.Minute)
				for _, node := range c.Nodes {
					if isDrain {
						node.Run(func() { node.Node.Drain(node.Kill) })
						c.Loop.RunFor(2 * time.Second)
					}
					node.Restart()
					c.Loop.RunFor(4 * time.Second)
				}
				c.Database.Restore(memstore.New())
				c.Loop.RunFor(10 * time.Second)
				checkJoinPredatesLoss(t, c, revoked)
			})
		}
	}
}

func TestRemovalThatWasLoadedFromTheStoreSurvivesFastRollingRestartAndLossOfStore(t *testing.T) {
	for firstIndex := range 3 {
		t.Run(fmt.Sprint("from node ", firstIndex), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			revoked := startRemovalInEndedRoom(t, c)
			for _, node := range c.Nodes {
				node.Restart()
			}
			c.Loop.RunFor(5 * time.Minute)
			for _, node := range slices.Concat(c.Nodes[firstIndex:], c.Nodes[:firstIndex]) {
				node.Run(func() { node.Node.Drain(func() { c.Loop.RunAfter(0, node.Restart) }) })
				c.Loop.RunFor(3 * time.Second)
			}
			c.Database.Restore(memstore.New())
			c.Loop.RunFor(10 * time.Second)
			checkJoinPredatesLoss(t, c, revoked)
		})
	}
}
