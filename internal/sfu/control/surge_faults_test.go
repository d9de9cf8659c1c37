package control_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

var surgeNodeCount = flag.Int("surge-nodes", 3, "nodes of each region in TestFaultDuringASurgeDoesNotSpread")

// surgeFault starts a fault, and returns the function that ends it. newcomers are the members of the surge.
type surgeFault func(c *cluster, newcomers []*client) (repair func())

func delayNewcomers(_ *cluster, newcomers []*client) func() {
	setDelay := func(delay time.Duration) {
		for index := 0; index < len(newcomers); index += 3 {
			newcomers[index].AnswerDelay, newcomers[index].ReportedRoundTrip = delay, delay
		}
	}
	setDelay(3 * time.Second)
	return func() { setDelay(0) }
}

func delayStore(c *cluster, _ []*client) func() {
	random := rand.New(rand.NewPCG(*clusterSeed, 1))
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration {
		return time.Duration(random.Int64N(int64(2 * time.Second)))
	}
	return func() { c.GetStoreDelay = nil }
}

// delayNodeLinks adds up to 500 ms each way, as queues that fill within 2 s do.
func delayNodeLinks(c *cluster, _ []*client) func() {
	getRegionDelay, startTime := c.GetExtraDelay, c.Loop.Now()
	c.GetExtraDelay = func(source, target *process) time.Duration {
		if source.Node == nil || target.Node == nil {
			return getRegionDelay(source, target)
		}
		return getRegionDelay(source, target) + min(c.Loop.Now().Sub(startTime)/4, 500*time.Millisecond)
	}
	return func() { c.GetExtraDelay = getRegionDelay }
}

// loseEurope also takes the leader of the store, whose election lasts 3 s. The processes return restarted.
func loseEurope(c *cluster, _ []*client) func() {
	lost := c.ListRegionProcesses("eu")
	for _, p := range lost {
		p.SetPaused(true)
	}
	c.IsStoreDown = true
	c.Loop.RunAfter(3*time.Second, func() { c.IsStoreDown = false })
	return func() {
		for _, p := range lost {
			p.Restart()
		}
	}
}

// killAndRestartNodes kills them at once, and starts them within 10 s.
func killAndRestartNodes(c *cluster, _ []*client) func() {
	for index, node := range c.Nodes {
		node.Kill()
		c.Loop.RunAfter(time.Duration(index+1)*10*time.Second/time.Duration(len(c.Nodes)), node.Restart)
	}
	return func() {}
}

// scheduleRegionalJoins starts roomsPerNode rooms of four for each node, within 10 s.
func scheduleRegionalJoins(c *cluster, prefix string, roomsPerNode int) (clients []*client) {
	const roomSize = 4
	for index, region := range regionNames {
		for _, member := range startSurge(c, fmt.Sprint(prefix, index, "-"), slices.Repeat([]int{roomSize}, roomsPerNode**surgeNodeCount), 10*time.Second, false) {
			member.Claims.Region, member.Claims.SizeHint, member.ReportsSilence, member.SilenceTimeout = region, roomSize, true, 2*time.Second
			clients = append(clients, member)
		}
	}
	return clients
}

// Each fault starts 4 s into a surge that triples the load, and lasts 20 s.
func TestFaultDuringASurgeDoesNotSpread(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		inject surgeFault
		// affectedRegions have their calls interrupted.
		affectedRegions []string
	}{
		"delayed clients":      {delayNewcomers, nil},
		"slow store":           {delayStore, nil},
		"slow links":           {delayNodeLinks, nil},
		"loss of a region":     {loseEurope, []string{"eu"}},
		"restart of all nodes": {killAndRestartNodes, regionNames},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{
				Regions: regionNames, RegionRoundTrips: regionRoundTrips, NodeCount: 3 * *surgeNodeCount, GatewayCount: 6, ZoneCount: 2,
				MaxParticipants: 30, Seed: *clusterSeed,
			})
			c.Loop.RunFor(5 * time.Second)
			members := scheduleRegionalJoins(c, "call-", 1)
			c.Loop.RunFor(15 * time.Second)
			newcomers := scheduleRegionalJoins(c, "surge-", 2)
			unaffected := slices.DeleteFunc(slices.Clone(members), func(member *client) bool {
				return slices.Contains(test.affectedRegions, member.Claims.Region)
			})
			moveCounts := countMoves(c)
			checkMediaHolds(t, c, 4*time.Second, members, nil)
			repair := test.inject(c, newcomers)
			checkMediaHolds(t, c, 20*time.Second, unaffected, nil)
			repair()
			checkMediaHolds(t, c, time.Minute, unaffected, nil)
			for _, member := range unaffected {
				if count := moveCounts[member.Claims.Room]; count > 1 {
					t.Fatalf("room %s has moved %d times, expected at most once", member.Claims.Room, count)
				}
			}
			t.Logf("%d rooms have moved, up to %d times", len(moveCounts), slices.Max(append(slices.Collect(maps.Values(moveCounts)), 0)))
			checkNoRoleChanges(t, c, 10*time.Second, slices.Concat(members, newcomers))
			checkSessionCount(t, unaffected, 1)
		})
	}
}

// checkNoRoleChanges runs the cluster for duration, in which clients must have media, and no room may move or drop a standby.
func checkNoRoleChanges(t *testing.T, c *cluster, duration time.Duration, clients []*client) {
	t.Helper()
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && (message.IsHandover || message.IsReleased) {
			t.Fatalf("%s sent room %s with IsHandover %t and IsReleased %t, expected neither", source.Address, message.Room, message.IsHandover, message.IsReleased)
		}
	}
	checkMediaHolds(t, c, duration, clients, nil)
}
