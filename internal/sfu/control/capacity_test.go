package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startSurge joins rooms of the given sizes, with each member at a different time within duration.
func startSurge(c *cluster, prefix string, sizes []int, duration time.Duration, isSignallingOnly bool) (clients []*client) {
	for index, size := range sizes {
		for range size {
			member := c.NewClient(fmt.Sprint(prefix, index))
			member.Join.IsSignallingOnly = isSignallingOnly
			// A prime stride scatters a room's members over the duration.
			c.Loop.RunAfter(time.Duration(len(clients)*7919%10007)*duration/10007, func() { member.Start() })
			clients = append(clients, member)
		}
	}
	return clients
}

func listAdmitted(clients []*client) []*client {
	return slices.DeleteFunc(slices.Clone(clients), func(member *client) bool { return member.MemberID == 0 })
}

func listParticipantCounts(c *cluster) (counts []int) {
	for _, node := range c.Nodes {
		counts = append(counts, node.Node.GetStatus().ParticipantCount)
	}
	return counts
}

func checkRefusals(t *testing.T, clients []*client, resource string) {
	t.Helper()
	refusedCount := 0
	for _, member := range clients {
		if member.MemberID != 0 {
			continue
		}
		refusedCount++
		if err := member.Errors[0]; err.Code != protocol.ErrorNoCapacity || err.RetryAfterMillis <= 0 || !strings.Contains(err.Message, resource) {
			t.Fatalf("refusal is %+v, expected it to name %q and a retry time", err, resource)
		}
	}
	if refusedCount == 0 {
		t.Fatal("no join was refused")
	}
}

// 20,000 people join in 10 s, more than fit, and one node has just started.
func TestJoinSurgeOnStaleLoadFigures(t *testing.T) {
	t.Parallel()
	const limit = 1000
	c := controltest.New(t, controltest.Options{NodeCount: 19, GatewayCount: 4, MaxParticipants: limit})
	running := startSurge(c, "running-", slices.Repeat([]int{6}, 300), time.Second, true)
	c.Loop.RunFor(2 * time.Second)
	c.AddNode()
	surge := startSurge(c, "surge-", slices.Repeat([]int{5}, 4000), 10*time.Second, true)
	for range 21 {
		c.Loop.RunFor(500 * time.Millisecond)
		counts := listParticipantCounts(c)
		if slices.Max(counts) > limit || counts[19] > slices.Max(counts[:19])*5/4 {
			t.Fatalf("participant counts %v pass limit %d or swamp the new node", counts, limit)
		}
	}
	checkRefusals(t, surge, "participant limit")
	admitted := listAdmitted(surge)
	if len(admitted) < 12_000 {
		t.Fatalf("%d joins were admitted, expected at least 12000", len(admitted))
	}
	c.CheckRosters(running...)
	if slices.ContainsFunc(running, func(member *client) bool { return len(member.Errors) > 0 }) {
		t.Fatal("a running call got an error")
	}
}

// A node can read a room's header before its owner has learned that the claim committed.
func TestEveryJoinCompletesDespiteSlowStoreReplies(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, GatewayCount: 4})
	c.StoreReplyJitter = 50 * time.Millisecond
	clients := startSurge(c, "", slices.Repeat([]int{4}, 200), 100*time.Millisecond, true)
	c.Loop.RunFor(time.Second)
	c.CheckRosters(clients...)
	if count := len(listAdmitted(clients)); count != len(clients) {
		t.Fatalf("%d of %d joins were acknowledged within 1 s", count, len(clients))
	}
	checkTakeoverCount(t, c, 0)
}

func TestSizeHintKeepsCapacityForLateMembers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 60})
	first := c.NewClient(room)
	first.Claims.SizeHint = 30
	first.Start()
	c.Loop.RunFor(time.Minute)
	others := startSurge(c, "", slices.Repeat([]int{6}, 10), time.Second, true)
	c.Loop.RunFor(2 * time.Second)
	for range 29 {
		c.NewClient(room).Start()
	}
	c.Loop.RunFor(time.Second)
	if len(first.Members) != 30 || len(listAdmitted(others)) != 30 {
		t.Fatalf("hinted room has %d members and the others %d, expected 30 and 30", len(first.Members), len(listAdmitted(others)))
	}
}

func TestJoinsToOneRoomShareTransactions(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	writeCount := c.WriteCount
	clients := startSurge(c, "", []int{300}, 20*time.Millisecond, true)
	c.Loop.RunFor(200 * time.Millisecond)
	c.CheckRosters(clients...)
	if actual := c.WriteCount - writeCount; actual > 20 {
		t.Fatalf("300 joins took %d writes, expected at most 20", actual)
	}
}

func TestFullClusterSurvivesCrash(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4, MaxParticipants: 60})
	clients := startSurge(c, "", slices.Repeat([]int{6}, 50), 5*time.Second, false)
	c.Loop.RunFor(7 * time.Second)
	checkRefusals(t, clients, "participant limit")
	admitted := listAdmitted(clients)
	if len(admitted) < 156 || len(admitted)%6 != 0 {
		t.Fatalf("%d joins were admitted, expected at least 26 whole rooms", len(admitted))
	}
	c.Nodes[0].Kill()
	waitForMedia(t, c, 200*time.Millisecond, admitted, c.Nodes[0])
	c.Loop.RunFor(5 * time.Second)
	checkSessionCount(t, admitted, 1)
	if counts := listParticipantCounts(c)[1:]; slices.Max(counts) > 66 {
		t.Fatalf("participant counts %v exceed limit 60 by more than one room", counts)
	}
}

func TestAdmissionFollowsMeasuredLoad(t *testing.T) {
	t.Parallel()
	// Either resource is exhausted by 100 participants.
	for resource, setCost := range map[string]func(*controltest.Workers){
		"CPU":    func(w *controltest.Workers) { w.CPUPerSession = 0.01 },
		"egress": func(w *controltest.Workers) { w.EgressPerSession = 2 * bwe.Mbps },
	} {
		t.Run(resource, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{EgressLimit: 200 * bwe.Mbps})
			for _, node := range c.Nodes {
				setCost(node.Workers)
			}
			var clients []*client
			for index := range 50 {
				clients = append(clients, startSurge(c, fmt.Sprint(index, "-"), []int{6}, 0, false)...)
				c.Loop.RunFor(500 * time.Millisecond)
			}
			checkRefusals(t, clients, resource)
			// The two survivors of a failure must carry everyone.
			if count := len(listAdmitted(clients)); count < 140 || count > 200 {
				t.Fatalf("%d joins were admitted, expected 140 to 200", count)
			}
		})
	}
}

func TestEgressLimitIsSharedAmongReceiversOfAllWorkers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 4, EgressLimit: 36 * bwe.Mbps})
	for _, name := range slices.Repeat([]string{room, "small"}, 3) {
		waitForMedia(t, c, 5*time.Second, []*client{c.NewClient(name).Start()})
	}
	owner := c.Nodes[0]
	owner.Workers.EgressByRoom = map[string]bwe.Bitrate{"small": 2 * bwe.Mbps}
	for _, step := range []struct{ demand, expected bwe.Bitrate }{{9 * bwe.Mbps, bwe.MaxEstimate}, {20 * bwe.Mbps, 10 * bwe.Mbps}} {
		owner.Workers.EgressPerSession = step.demand
		c.Loop.RunFor(time.Second)
		if demands := slices.DeleteFunc(owner.Workers.ListEgressDemands(), func(list []bwe.Bitrate) bool { return len(list) == 0 }); len(demands) != 2 {
			t.Fatalf("expected receivers on 2 workers, actual demands %v", demands)
		}
		if limits := owner.Workers.EgressLimits; slices.Min(limits) != step.expected || slices.Max(limits) != step.expected {
			t.Fatalf("demand %d: expected receiver limit %d on every worker, actual %v", step.demand, step.expected, limits)
		}
	}
}

func TestOutgrownRoomMovesToEmptierNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 60})
	clients := startSurge(c, "", slices.Repeat([]int{6}, 10), 0, false)
	c.Loop.RunFor(time.Second)
	c.AddNode()
	c.AddNode()
	c.Loop.RunFor(2 * time.Second)
	newcomer := c.NewClient("0").Start()
	waitForMedia(t, c, 5*time.Second, append(clients, newcomer))
	checkSessionCount(t, clients, 1)
	checkTakeoverCount(t, c, 0)
}

func TestSlowClientsDelayNobodyElse(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 300} {
		c := controltest.New(t, controltest.Options{})
		var prompt, slow []*client
		for index := range size {
			member := c.NewClient(room)
			if index%10 == 0 {
				member.AnswerDelay, slow = 10*time.Second, append(slow, member)
			} else {
				prompt = append(prompt, member)
			}
			member.Start()
		}
		waitForMedia(t, c, time.Second, prompt)
		newcomer := c.NewClient(room)
		newcomer.Join.Publishing = protocol.Publishing{}
		newcomer.Start().Publish(protocol.Publishing{Microphone: true})
		prompt = append(prompt, newcomer)
		waitForMedia(t, c, 500*time.Millisecond, prompt)
		c.CheckRosters(prompt...)
		waitForMedia(t, c, 11*time.Second, slow)
		c.Loop.RunFor(10 * time.Second)
		c.WaitUntilProtected(time.Second, room, size+1)
		checkSessionCount(t, slices.Concat(prompt, slow), 1)
	}
}
