package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// TestAdmissionFollowsMeasuredLoad makes the same joins over 25 s.
func TestSurgeIsAdmittedWithinEgressCapacity(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{EgressLimit: 200 * bwe.Mbps})
	for _, node := range c.Nodes {
		node.Workers.EgressPerSession = 2 * bwe.Mbps
	}
	clients := startSurge(c, "", slices.Repeat([]int{6}, 50), time.Second, false)
	c.Loop.RunFor(3 * time.Second)
	if count := len(listAdmitted(clients)); count > 200 {
		t.Fatalf("%d joins were admitted, expected at most the 200 that two nodes carry", count)
	}
}

func TestRetriesOfASurgeFollowItsMeasuredEgress(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		egress             bwe.Bitrate
		minCount, maxCount int
	}{{2 * bwe.Mbps, 140, 200}, {100 * bwe.Kbps, 300, 300}} {
		c := controltest.New(t, controltest.Options{EgressLimit: 200 * bwe.Mbps})
		for _, node := range c.Nodes {
			node.Workers.EgressPerSession = test.egress
		}
		clients := startSurge(c, "", slices.Repeat([]int{6}, 50), time.Second, false)
		c.Loop.RunFor(8 * time.Second)
		if count := len(listAdmitted(clients)); count < test.minCount || count > test.maxCount {
			t.Errorf("%d joins of %d bit/s each were admitted in 8 s, expected %d to %d", count, test.egress, test.minCount, test.maxCount)
		}
	}
}

// A newcomer causes almost no load in its first seconds.
func TestSurgeIsAdmittedOnlyAsFarAsMeasuredCPUAllows(t *testing.T) {
	t.Parallel()
	const cameraCost, audioCost = 0.85 / placement.UnmeasuredParticipantsPerWorker, 0.001
	for name, test := range map[string]struct {
		maxParticipants    int
		cost               float64
		minCount, maxCount int
	}{
		"cameras":          {0, cameraCost, 210, 230},
		"audio":            {0, audioCost, 420, 420},
		"configured limit": {450, cameraCost, 420, 420},
	} {
		c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 1, MaxParticipants: test.maxParticipants})
		workers := c.Nodes[0].Workers
		workers.CPUPerSession = test.cost / 10
		clients := startSurge(c, "early", []int{6}, 0, false)
		c.Loop.RunFor(time.Second)
		for index := range 69 {
			clients = append(clients, startSurge(c, fmt.Sprint(index, "-"), []int{6}, 0, false)...)
			c.Loop.RunFor(50 * time.Millisecond)
		}
		if isFull := placement.IsFull(c.Nodes[0].Node.GetStatus().Load); isFull != (test.maxParticipants == 0) {
			t.Errorf("%s: IsFull is %t during the surge, expected %t", name, isFull, !isFull)
		}
		workers.CPUPerSession = test.cost
		c.Loop.RunFor(25 * time.Second)
		if count := len(listAdmitted(clients)); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d joins were admitted, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}

// Each room reserves placement.DefaultRoomSize, so 70 rooms exceed the limit for unmeasured calls with video.
func TestSurgeOfSmallRoomsIsLimitedOnlyIfTheyHaveVideo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		publishingAtJoin, laterPublishing protocol.Publishing
		expectedCount                     int
	}{
		"audio":           {protocol.Publishing{Microphone: true}, protocol.Publishing{}, 70},
		"camera":          {protocol.Publishing{Camera: true}, protocol.Publishing{}, 36},
		"screen later on": {protocol.Publishing{}, protocol.Publishing{Screen: true}, 36},
	} {
		c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 1})
		c.Nodes[0].Workers.CPUPerSession = 0.0001
		var clients []*client
		for index := range 70 {
			member := c.NewClient(fmt.Sprint("room-", index))
			member.Join.Publishing = test.publishingAtJoin
			member.Start()
			c.Loop.RunFor(50 * time.Millisecond)
			if clients = append(clients, member); member.MemberID != 0 {
				member.Publish(test.laterPublishing)
			}
			c.Loop.RunFor(50 * time.Millisecond)
		}
		if count := len(listAdmitted(clients)); count != test.expectedCount {
			t.Errorf("%s: %d rooms were admitted, expected %d", name, count, test.expectedCount)
		}
	}
}
