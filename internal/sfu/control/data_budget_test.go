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
	"github.com/curvato/steadycall/protocol"
)

// Ten messages of mediumText a second exceed scarceBytes.
var (
	scarceBytes = datalog.Rates{BytesPerSecond: 10_000}
	mediumText  = largestText[:1900]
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
	// The rooms of the first cases are on one of the six nodes, which must get the whole budget. Short texts use up its entries,
	// and longer ones its bytes.
	for _, test := range []struct {
		roomCount int
		text      string
	}{{1, "short"}, {1, mediumText[:600]}, {12, "short"}, {12, mediumText}} {
		roomCount, isByteLimited := test.roomCount, test.text != "short"
		c := controltest.New(t, controltest.Options{NodeCount: 6, DataRates: datalog.Rates{EntriesPerSecond: entryRate, BytesPerSecond: byteRate}})
		var senders []*client
		for index := range roomCount {
			senders = append(senders, startSignallingMembers(c, fmt.Sprint("room-", index), 12/roomCount)...)
		}
		sentCount := 0
		timer := c.Loop.RunEvery(5*time.Millisecond, func() {
			senders[sentCount%len(senders)].SendData(test.text)
			sentCount++
		})
		c.Loop.RunFor(6 * time.Second)
		usage := measureStoreUsage(c)
		c.Loop.RunFor(secondCount * time.Second)
		if actual := usage.entryCount / secondCount; actual < entryRate*0.9 && !isByteLimited || actual > entryRate*1.1 {
			t.Errorf("%d rooms wrote %d entries a second, expected about %d", roomCount, actual, entryRate)
		}
		if actual := usage.byteCount / secondCount; actual < byteRate*0.9 && isByteLimited || actual > byteRate*1.2 {
			t.Errorf("%d rooms wrote %d bytes a second, the budget is %d", roomCount, actual, byteRate)
		}
		newcomer := c.NewClient("room-0").Start()
		c.WaitUntil(100*time.Millisecond, "a join overtakes the waiting messages", newcomer.IsAttached)
		timer.Stop()
		timeout := time.Second
		if isByteLimited {
			for _, sender := range senders {
				timeout += time.Duration(sender.GetPendingCount()*datalog.GetSize(&protocol.Data{Text: test.text})) * time.Second / (byteRate * 0.9)
			}
		}
		c.WaitUntil(timeout, "every message is echoed", func() bool {
			return !slices.ContainsFunc(senders, func(sender *client) bool { return sender.GetPendingCount() > 0 })
		})
		checkDataGapCount(t, 0, senders...)
	}
}

// startRoomBeyondBudget returns a room's clients and its texts, which have waited for the budget. The last client is offline.
// The budget needs 12 s for the texts, which is longer than any caller waits after a loss of the store.
func startRoomBeyondBudget(t *testing.T, nodeCount int) (c *cluster, clients []*client, texts []string) {
	c = controltest.New(t, controltest.Options{NodeCount: nodeCount, DataRates: datalog.Rates{BytesPerSecond: 20_000}})
	clients = c.StartRoom(room, 3)
	clients[2].IsOffline = true
	texts = sendNumberedData(c, clients[0], largestText[:8000], 30, 10*time.Millisecond)
	if clients[0].GetPendingCount() == 0 {
		t.Fatal("every message has its echo, expected some that wait for the budget")
	}
	waitForDataCount(c, 14*time.Second, len(texts), clients[:2]...)
	return c, clients, texts
}

func TestEchoedMessagesSurviveEveryHolder(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(c *cluster, holders []*process){
		"successive owners crash": func(c *cluster, _ []*process) {
			for range 4 {
				killRoomOwner(c)
				c.Loop.RunFor(3 * time.Second)
			}
		},
		"all restart": func(_ *cluster, holders []*process) {
			for _, holder := range holders {
				holder.Restart()
			}
		},
		"all hang": func(_ *cluster, holders []*process) {
			for _, holder := range holders {
				holder.SetPaused(true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, clients, expected := startRoomBeyondBudget(t, 6)
			applyFault(c, append(c.ListStandbys(room), c.ListOwners(room)...))
			clients[2].IsOffline = false
			c.Loop.RunFor(15 * time.Second)
			expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, time.Second)...)
			checkDataTexts(t, expected, clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}

func TestBurstWithinTheDefaultBudgetSurvivesACrashOfEveryNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 12})
	clients := c.StartRoom(room, 3)
	clients[2].IsOffline = true
	for range 8 {
		clients[0].SendData(largestText)
		clients[1].SendData(largestText)
	}
	waitForDataCount(c, time.Second, 16, clients[:2]...)
	for _, node := range c.Nodes {
		node.Restart()
	}
	clients[2].IsOffline = false
	waitForDataCount(c, 10*time.Second, 16, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestChatAndJoinsOvertakeABacklogOfTheByteBudget(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, DataRates: scarceBytes})
	senders, chatter := startSignallingMembers(c, room, 2), startSignallingMembers(c, "chat", 1)[0]
	sendLargeData(c, senders, 10)
	chatter.SendData("hello")
	waitForDataCount(c, 50*time.Millisecond, 1, chatter)
	c.WaitUntil(100*time.Millisecond, "a join overtakes the waiting messages", c.NewClient(room).Start().IsAttached)
	if senders[0].GetPendingCount() == 0 {
		t.Fatal("every message has its echo, expected a backlog")
	}
}

func TestSendersWaitForTheByteBudgetWithoutAStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, DataRates: datalog.Rates{BytesPerSecond: 20_000}})
	clients := startSignallingMembers(c, room, 2)
	expected := sendNumberedData(c, clients[0], mediumText, 50, 0)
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

func TestRandomFaultsLoseNoMessageBeyondTheByteBudget(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 11))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(3), ZoneCount: 1 + random.IntN(3), Seed: seed, DataRates: scarceBytes})
			clients, sentCount := c.StartRoom(room, 4), 0
			timer := c.Loop.RunEvery(100*time.Millisecond, func() {
				sentCount++
				clients[random.IntN(3)].SendData(fmt.Sprint(sentCount, mediumText))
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
			c.WaitUntil(time.Minute, "every message arrives", func() bool {
				removeAcknowledgements(clients)
				return !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Data) < sentCount })
			})
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			checkDataCounts(t, sentCount, clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}
