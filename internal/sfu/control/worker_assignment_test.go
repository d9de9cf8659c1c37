package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func expectBalance(t *testing.T, label string, counts []int, maxDifference int) {
	t.Helper()
	if slices.Min(counts) == 0 || slices.Max(counts)-slices.Min(counts) > maxDifference {
		t.Errorf("%s sessions of each worker: expected a difference of at most %d, actual %v", label, maxDifference, counts)
	}
}

func TestRoomsAreAssignedToWorkersByLoad(t *testing.T) {
	t.Parallel()
	const roomSize = 6
	c := controltest.New(t, controltest.Options{NodeCount: 2, WorkerCount: 4})
	clients := startSurge(c, "", slices.Repeat([]int{roomSize}, 48), time.Second, false)
	waitForMedia(t, c, 10*time.Second, clients)
	c.Loop.RunFor(5 * time.Second)
	for _, node := range c.Nodes {
		owned, total := node.Workers.CountSessions(false), node.Workers.CountSessions(true)
		expectBalance(t, "owned", owned, roomSize)
		for index := range total {
			total[index] += owned[index]
		}
		expectBalance(t, "owned and standby", total, 2*roomSize)
	}
}

func TestLightLoadUsesFewWorkers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 16})
	waitForMedia(t, c, 10*time.Second, startSurge(c, "", slices.Repeat([]int{2}, 80), time.Second, false))
	if actual := c.Nodes[0].Workers.CountSessions(false); slices.Max(actual[5:]) != 0 || slices.Min(actual[:5]) == 0 {
		t.Errorf("sessions of each worker: expected 80 rooms on the first five, actual %v", actual)
	}
}

func TestSizeHintReservesWorker(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 2})
	first := c.NewClient("hinted")
	first.Claims.SizeHint = 30
	waitForMedia(t, c, 5*time.Second, []*client{first.Start()})
	waitForMedia(t, c, 5*time.Second, startSurge(c, "small", []int{6, 6, 6, 6}, time.Second, false))
	if actual := slices.Sorted(slices.Values(c.Nodes[0].Workers.CountSessions(false))); !slices.Equal(actual, []int{1, 24}) {
		t.Errorf("sessions of each worker: expected [1 24], actual %v", actual)
	}
}

func TestLargeRoomIsSpreadOnOwnerAndStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, WorkerCount: 4})
	clients := c.StartRoom(room, 200)
	c.Loop.RunFor(5 * time.Second)
	owner, standby := c.GetRoles(room)
	expectBalance(t, "owned", owner.Workers.CountSessions(false), 2)
	expectBalance(t, "standby", standby.Workers.CountSessions(true), 2)
	owner.Kill()
	c.Loop.RunFor(time.Second)
	waitForMedia(t, c, time.Second, clients)
	checkSessionCount(t, clients, 1)
	expectBalance(t, "inherited", standby.Workers.CountSessions(false), 2)
}

func TestBurstOfJoinsIsPacedOnlyOnBusyNode(t *testing.T) {
	t.Parallel()
	const burstCount = 200
	for cpuPerSession, isPaced := range map[float64]bool{0: false, 0.0012: true} {
		c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 1})
		workers := c.Nodes[0].Workers
		workers.CPUPerSession = cpuPerSession
		waitForMedia(t, c, 10*time.Second, startSurge(c, "running", slices.Repeat([]int{6}, 32), 5*time.Second, false))
		c.Loop.RunFor(10 * time.Second)
		runningCount := workers.CountSessions(false)[0]
		burst := startSurge(c, "burst", []int{burstCount}, 0, false)
		c.Loop.RunFor(time.Second)
		admittedCount, startedCount := len(listAdmitted(burst)), workers.CountSessions(false)[0]-runningCount
		if admittedCount != burstCount || startedCount < burstCount != isPaced {
			t.Errorf("CPUPerSession %g: expected %d joins and pacing %t after 1 s, actual %d joins and %d sessions",
				cpuPerSession, burstCount, isPaced, admittedCount, startedCount)
		}
		waitForMedia(t, c, 2*time.Second, burst)
	}
}

func TestRoomLargerThanItsNodeIsRefused(t *testing.T) {
	t.Parallel()
	const workerCount, expected = 2, 2 * placement.DefaultParticipantsPerWorker
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: workerCount})
	clients := startSurge(c, "", []int{expected + 20}, time.Second, true)
	c.Loop.RunFor(2 * time.Second)
	checkRefusals(t, clients, "participant limit")
	if actual := len(listAdmitted(clients)); actual != expected {
		t.Errorf("admitted members: expected %d, actual %d", expected, actual)
	}
}

func TestRoomsLeaveASaturatedWorkerBesideAnIdleOne(t *testing.T) {
	t.Parallel()
	const roomCount, roomSize, costPerSession = 16, 6, 0.021
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 2})
	node := c.Nodes[0]
	var remaining, leaving []*client
	for index := range roomCount {
		firstCount := node.Workers.CountSessions(false)[0]
		clients := startSurge(c, fmt.Sprint(index, "-"), []int{roomSize}, 0, false)
		if waitForMedia(t, c, time.Second, clients); node.Workers.CountSessions(false)[0] > firstCount {
			remaining = append(remaining, clients...)
		} else {
			leaving = append(leaving, clients...)
		}
	}
	for _, member := range leaving {
		member.Leave()
	}
	c.AddNode()
	c.Loop.RunFor(10 * time.Second)
	node.Workers.CPUPerSession = costPerSession
	checkMediaHolds(t, c, 40*time.Second, remaining, nil)
	if demand := costPerSession * float64(node.Workers.CountSessions(false)[0]); demand < 0.7 || demand > 0.92 {
		t.Errorf("the first worker needs %.2f cores, expected 0.7 to 0.92", demand)
	}
	checkSessionCount(t, remaining, 1)
}
