package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// scarceBytes makes nearly every text of referencedText go by reference.
var (
	scarceBytes    = datalog.Rates{BytesPerSecond: 1000}
	referencedText = largestText[:1900]
)

type storeUsage struct{ entryCount, byteCount int }

func measureStoreUsage(c *cluster) *storeUsage {
	usage := &storeUsage{}
	c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		for _, operation := range transaction.Then {
			if operation.Kind == store.Put && roster.IsMessageKey(operation.Key) {
				usage.entryCount, usage.byteCount = usage.entryCount+1, usage.byteCount+len(operation.Value)
			}
		}
	}
	return usage
}

func TestNodesShareTheBudgetByDemand(t *testing.T) {
	t.Parallel()
	const entryRate, byteRate, secondCount = 40, 50_000, 10
	// The rooms of the first case are on one of the six nodes, which must get the whole budget.
	for _, roomCount := range []int{1, 12} {
		c := controltest.New(t, controltest.Options{NodeCount: 6, DataRates: datalog.Rates{EntriesPerSecond: entryRate, BytesPerSecond: byteRate}})
		var senders []*client
		for index := range roomCount {
			senders = append(senders, startSignallingMembers(c, fmt.Sprint("room-", index), 12/roomCount)...)
		}
		sentCount := 0
		timer := c.Loop.RunEvery(5*time.Millisecond, func() {
			senders[sentCount%len(senders)].SendData(referencedText)
			sentCount++
		})
		c.Loop.RunFor(6 * time.Second)
		usage := measureStoreUsage(c)
		c.Loop.RunFor(secondCount * time.Second)
		if actual := usage.entryCount / secondCount; actual < entryRate*0.9 || actual > entryRate*1.1 {
			t.Errorf("%d rooms wrote %d entries a second, expected about %d", roomCount, actual, entryRate)
		}
		if actual := usage.byteCount / secondCount; actual > byteRate*1.2 {
			t.Errorf("%d rooms wrote %d bytes a second, expected at most %d", roomCount, actual, byteRate)
		}
		newcomer := c.NewClient("room-0").Start()
		c.WaitUntil(100*time.Millisecond, "a join overtakes the waiting messages", newcomer.IsAttached)
		timer.Stop()
		c.WaitUntil(time.Second, "every message is echoed", func() bool {
			return !slices.ContainsFunc(senders, func(sender *client) bool { return sender.GetPendingCount() > 0 })
		})
		checkDataGapCount(t, 0, senders...)
	}
}

// startRoomWithReferences returns a room's clients and its texts, of which the store has few. The last client is offline.
func startRoomWithReferences(t *testing.T, nodeCount int) (c *cluster, clients []*client, texts []string) {
	c = controltest.New(t, controltest.Options{NodeCount: nodeCount, DataRates: scarceBytes})
	clients = c.StartRoom(room, 3)
	clients[2].IsOffline = true
	usage := measureStoreUsage(c)
	texts = sendNumberedData(c, clients[0], largestText[:8000], 30, 10*time.Millisecond)
	c.Loop.RunFor(200 * time.Millisecond)
	checkDataCounts(t, len(texts), clients[:2]...)
	if usage.byteCount > 30_000 {
		t.Fatalf("the store was sent %d bytes, expected references", usage.byteCount)
	}
	return c, clients, texts
}

func TestReferencedPayloadsFollowTheRoomToNewHolders(t *testing.T) {
	t.Parallel()
	c, clients, expected := startRoomWithReferences(t, 6)
	for range 4 {
		killRoomOwner(c)
		c.Loop.RunFor(3 * time.Second)
	}
	clients[2].IsOffline = false
	c.Loop.RunFor(2 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestMemberAwaitsPayloadsWhoseHoldersAreUnreachable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		endWait  func(c *cluster, holders []*process)
		gapCount int
	}{
		"one returns": {func(_ *cluster, holders []*process) { holders[0].SetPaused(false) }, 0},
		"all restart": {func(_ *cluster, holders []*process) {
			for _, holder := range holders {
				holder.Restart()
			}
		}, 1},
		"all are retired": {func(c *cluster, holders []*process) { c.RetireNodes(holders...) }, 1},
		"none returns":    {func(c *cluster, _ []*process) { c.Loop.RunFor(50 * time.Second) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, clients, expected := startRoomWithReferences(t, 6)
			holders := append(c.ListStandbys(room), c.ListOwners(room)...)
			for _, holder := range holders {
				holder.SetPaused(true)
			}
			clients[2].IsOffline = false
			c.Loop.RunFor(15 * time.Second)
			clients[0].SendData("later")
			c.Loop.RunFor(time.Second)
			checkDataTexts(t, append(expected, "later"), clients[:2]...)
			checkDataGapCount(t, 0, clients...)
			if slices.Contains(listDataTexts(clients[2]), "later") {
				t.Fatal("a later message overtook the awaited ones")
			}
			test.endWait(c, holders)
			c.Loop.RunFor(3 * time.Second)
			checkDataGapCount(t, 0, clients[:2]...)
			// Entries that expire in different ticks have a notice each, with no message between them.
			clients[2].DataGaps = slices.Compact(clients[2].DataGaps)
			if checkDataGapCount(t, test.gapCount, clients[2]); test.gapCount == 0 {
				checkDataTexts(t, append(expected, "later"), clients[2])
			}
		})
	}
}

func TestSendersWaitForTheByteBudgetWithoutAStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, DataRates: datalog.Rates{BytesPerSecond: 20_000}})
	clients := startSignallingMembers(c, room, 2)
	expected := sendNumberedData(c, clients[0], referencedText, 50, 0)
	c.Loop.RunFor(2 * time.Second)
	if count := len(clients[1].Data); count == len(expected) {
		t.Fatalf("all %d messages arrived within 2 s, expected 20 KB a second", count)
	}
	c.Loop.RunFor(4 * time.Second)
	checkDataTexts(t, expected, clients...)
}

// The node's even share would take 30 s.
func TestBacklogBehindSilentStandbysGetsTheIdleNodesBudget(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 20, DataRates: datalog.Rates{BytesPerSecond: 200_000}})
	clients := startSignallingMembers(c, room, 2)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if source == owner {
			envelope.Payloads = nil
		}
	}
	sendNumberedData(c, clients[0], largestText[:30_000], 12, 0)
	waitForDataCount(c, 6*time.Second, 12, clients...)
}

// One member or process fails at a time, so some holder has each payload.
func TestRandomFaultsLoseNoReferencedMessage(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 11))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(3), ZoneCount: 1 + random.IntN(3), Seed: seed, DataRates: scarceBytes})
			clients, sentCount := c.StartRoom(room, 4), 0
			timer := c.Loop.RunEvery(100*time.Millisecond, func() {
				sentCount++
				clients[random.IntN(3)].SendData(fmt.Sprint(sentCount, referencedText))
			})
			for range 4 {
				clients[3].IsOffline = true
				undo := applyRandomDataFault(c, random, clients)
				c.Loop.RunFor(time.Duration(random.IntN(5000)) * time.Millisecond)
				undo()
				clients[3].IsOffline = false
				c.Loop.RunFor(time.Duration(1000+random.IntN(2000)) * time.Millisecond)
			}
			timer.Stop()
			c.WaitUntil(20*time.Second, "every message arrives", func() bool {
				removeAcknowledgements(clients)
				return !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Data) < sentCount })
			})
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			checkDataCounts(t, sentCount, clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}
