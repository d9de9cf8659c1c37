package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// runAtNextSnapshot calls callback when the owner sends a snapshot to a newly appointed standby, and so before it sends any data message.
func runAtNextSnapshot(c *cluster, callback func(owner, standby *process)) {
	hasRun := false
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		if replication := envelope.Replication; replication != nil && replication.Sequence == 1 {
			c.ObserveEnvelope = nil
			c.Loop.RunAfter(0, func() {
				callback(source, target)
				hasRun = true
			})
		}
	}
	c.WaitUntil(10*time.Second, "a standby is appointed", func() bool { return hasRun })
}

// startRoomWithHistory returns a room's clients and its messages, which span several pages. The last client is offline and has none of them.
func startRoomWithHistory(c *cluster) (clients []*client, texts []string) {
	clients = c.StartRoom(room, 3)
	clients[2].IsOffline = true
	return clients, sendNumberedData(c, clients[0], largestText[:30_000], 6, 100*time.Millisecond)
}

func pauseNodeFor(c *cluster, node *process, duration time.Duration) {
	node.SetPaused(true)
	c.Loop.RunAfter(duration, func() { node.SetPaused(false) })
}

func TestTakeoverDuringTheCopyOfTheHistoryLosesNoMessage(t *testing.T) {
	t.Parallel()
	for _, pauseDuration := range []time.Duration{600 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint("owner pauses for ", pauseDuration), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients, expected := startRoomWithHistory(c)
			newcomer := startDataClient(c, c.Gateways[0])
			newcomer.IsOffline = true
			// The restart leaves the owner as the only holder.
			for _, standby := range c.ListStandbys(room) {
				standby.Restart()
			}
			runAtNextSnapshot(c, func(owner, _ *process) { pauseNodeFor(c, owner, pauseDuration) })
			later := sendNumberedData(c, clients[1], "later ", 20, 100*time.Millisecond)
			clients[2].IsOffline, newcomer.IsOffline = false, false
			c.Loop.RunFor(8 * time.Second)
			checkDataCounts(t, len(expected)+len(later), clients...)
			checkDataTexts(t, append(expected, later...), clients...)
			checkDataTexts(t, later, newcomer)
			checkDataGapCount(t, 0, append(clients, newcomer)...)
		})
	}
}

func checkDataCounts(t *testing.T, expected int, clients ...*client) {
	t.Helper()
	for _, member := range clients {
		if len(member.Data) != expected {
			t.Fatalf("%s received %d messages and %d gaps, expected %d messages", member.Claims.Identity, len(member.Data), len(member.DataGaps), expected)
		}
	}
}

func TestNewStandbyThatTakesOverHasTheHistory(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	standbys := c.ListStandbys(room)
	standbys[1].Restart()
	runAtNextSnapshot(c, func(owner, _ *process) {
		pauseNodeFor(c, standbys[0], 2*time.Second)
		owner.SetPaused(true)
		c.Loop.RunAfter(50*time.Millisecond, owner.Kill)
	})
	clients[2].IsOffline = false
	c.Loop.RunFor(8 * time.Second)
	checkDataCounts(t, len(expected), clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestHistoryThatNoNodeHoldsIsLoadedFromTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	for _, standby := range c.ListStandbys(room) {
		standby.Restart()
	}
	runAtNextSnapshot(c, func(owner, _ *process) {
		owner.SetPaused(true)
		c.Loop.RunAfter(50*time.Millisecond, owner.Kill)
	})
	clients[2].IsOffline = false
	clients[0].SendData("later")
	c.Loop.RunFor(4 * time.Second)
	checkDataTexts(t, append(expected, "later"), clients[2])
	checkDataGapCount(t, 0, clients...)
}

// The first owner echoes a message, and does not replicate that fact. Its successor is replaced by a standby that has not copied the message.
func TestSecondTakeoverKeepsAMessageThatTheFirstOwnerHasEchoed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	clients[2].IsOffline = true
	clients[0].SendData("text")
	c.WaitUntil(time.Second, "the message is echoed", func() bool { return len(clients[0].Data) == 1 })
	owner.Restart()
	runAtNextSnapshot(c, func(successor, _ *process) { pauseNodeFor(c, successor, 2*time.Second) })
	c.Loop.RunFor(5 * time.Second)
	clients[2].IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, []string{"text"}, clients...)
	checkDataGapCount(t, 0, clients...)
}

// The owner has no standby, so another node claims the room without a replica.
func TestClaimDuringAStallOfTheOnlyHolderLosesNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	owner, _ := c.GetRoles(room)
	for _, standby := range c.ListStandbys(room) {
		standby.Restart()
	}
	pauseNodeFor(c, owner, 4*time.Second)
	clients[2].IsOffline = false
	c.Loop.RunFor(8 * time.Second)
	checkTakeoverCount(t, c, 1)
	checkDataCounts(t, len(expected), clients...)
	checkDataGapCount(t, 0, clients...)
}

// No process exits, so some node holds each echoed message at all times.
func TestRandomStallsDuringCopiesLoseNoMessage(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 9))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
			clients, sentCount := c.StartRoom(room, 4), 0
			for _, member := range clients {
				member.SendsFirstPending = true
			}
			timer := c.Loop.RunEvery(70*time.Millisecond, func() {
				sentCount++
				clients[random.IntN(3)].SendData(fmt.Sprint(sentCount, largestText[:random.IntN(4000)]))
			})
			clients[3].IsOffline = true
			stalledNodes := map[*process]bool{}
			stallNode := func(node *process, duration time.Duration) {
				if stalledNodes[node] {
					return
				}
				stalledNodes[node] = true
				node.SetPaused(true)
				c.Loop.RunAfter(duration, func() {
					stalledNodes[node] = false
					node.SetPaused(false)
				})
			}
			c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
				if replication := envelope.Replication; replication != nil && replication.IsSnapshot && random.IntN(3) == 0 {
					duration := time.Duration(300+random.IntN(1500)) * time.Millisecond
					c.Loop.RunAfter(time.Duration(random.IntN(3000))*time.Microsecond, func() { stallNode(source, duration) })
				}
			}
			// echoedCounts holds, for each newcomer, the number of messages that had been delivered before its join.
			echoedCounts := map[*client]int{}
			for range 8 {
				stallNode(c.Nodes[random.IntN(len(c.Nodes))], time.Duration(random.IntN(4000))*time.Millisecond)
				c.Loop.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
				echoedCounts[c.NewClient(room).Start()] = max(len(clients[0].Data), len(clients[1].Data), len(clients[2].Data))
			}
			timer.Stop()
			c.ObserveEnvelope, clients[3].IsOffline = nil, false
			c.Loop.RunFor(15 * time.Second)
			checkDataCounts(t, sentCount, clients...)
			checkDataGapCount(t, 0, clients...)
			if slices.ContainsFunc(clients, func(member *client) bool { return !slices.Equal(listDataTexts(member), listDataTexts(clients[0])) }) {
				t.Error("the members received the messages in different orders")
			}
			for newcomer, echoedCount := range echoedCounts {
				later := listDataTexts(clients[0])[echoedCount:]
				if actual := listDataTexts(newcomer); len(actual) > len(later) || !slices.Equal(actual, later[len(later)-len(actual):]) {
					t.Errorf("%s received %d messages, expected a suffix of the %d after its join", newcomer.Claims.Identity, len(actual), len(later))
				}
				checkDataGapCount(t, 0, newcomer)
			}
		})
	}
}

// synchronousStore calls done before Execute returns.
type synchronousStore directStore

func (s synchronousStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	done(s.cluster.Database.Apply(transaction), nil)
}

// dropReplyOfNextClaim drops the store's reply to the next write that makes another node than owner the room's owner.
func dropReplyOfNextClaim(c *cluster, owner *process) {
	hasDropped := false
	c.Database.Watch(schema.HeaderPrefix, func(store.WatchEvent) {
		roster.ReadHeader(synchronousStore{cluster: c}, room, func(header roster.Header, _ error) {
			if !hasDropped && header.Owner.Address != owner.Address {
				hasDropped, c.AreStoreRepliesLost = true, true
				c.Loop.RunAfter(0, func() { c.AreStoreRepliesLost = false })
			}
		})
	})
}

// The header then names a node that has never served the room.
func TestLostReplyToAClaimWithoutReplicaLosesNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	owner, _ := c.GetRoles(room)
	for _, standby := range c.ListStandbys(room) {
		standby.Restart()
	}
	dropReplyOfNextClaim(c, owner)
	pauseNodeFor(c, owner, 4*time.Second)
	clients[2].IsOffline = false
	c.Loop.RunFor(12 * time.Second)
	checkDataCounts(t, len(expected), clients...)
	checkDataGapCount(t, 0, clients...)
}

// Both standbys take over, and the first echoes. The second's repeated claim replaces its own header, which does not name the first.
func TestLostReplyToTheSecondStandbysClaimLosesNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 1})
	sender, receiver := startDataClient(c, c.Gateways[1]), startDataClient(c, c.Gateways[0])
	c.Loop.RunFor(2 * time.Second)
	expected := sendNumberedData(c, sender, "earlier ", 1, 100*time.Millisecond)
	owner, first := c.GetRoles(room)
	// The first standby's side is the minority, and has the store.
	for _, p := range append(slices.Clone(c.Nodes), c.Gateways[0]) {
		p.IsStoreBlocked = p != first
	}
	owner.Kill()
	cutOff(c, []*process{first, c.Gateways[1]}, false)
	c.Loop.RunFor(5 * time.Second)
	expected = append(expected, sendNumberedData(c, sender, "later ", 1, time.Second)...)
	checkDataTexts(t, expected, sender)
	checkTakeoverCount(t, c, 2)
	dropReplyOfNextClaim(c, first)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, sender, receiver)
	checkDataGapCount(t, 0, sender, receiver)
}

func TestMemberWhoJoinedAtTheOldOwnerGetsTheSuccessorsWaitingMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 1})
	sender := startDataClient(c, c.Gateways[0])
	c.Loop.RunFor(2 * time.Second)
	sendNumberedData(c, sender, "earlier ", 1, 100*time.Millisecond)
	startDataClient(c, c.Gateways[1])
	owner, _ := c.GetRoles(room)
	holders := append(c.ListStandbys(room), owner)
	spare := c.Nodes[slices.IndexFunc(c.Nodes, func(node *process) bool { return !slices.Contains(holders, node) })]
	cutOff(c, []*process{owner, spare, c.Gateways[1]}, false)
	for _, p := range append(slices.Clone(c.Nodes), c.Gateways[0]) {
		p.IsStoreBlocked = p != owner && p != spare
	}
	c.Loop.RunFor(5 * time.Second)
	checkTakeoverCount(t, c, 1)
	newcomer := startDataClient(c, c.Gateways[1])
	expected := sendNumberedData(c, sender, "waiting ", 1, time.Second)
	healPartition(c)
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, append(expected, sendNumberedData(c, sender, "later ", 1, time.Second)...), newcomer)
	checkDataGapCount(t, 0, sender, newcomer)
}
