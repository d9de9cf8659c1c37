package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/protocol"
)

const startTime = eventloop.Time(time.Hour)

// fakeWorkers counts the sessions that each worker is sent.
type fakeWorkers struct{ sessionCounts []int }

func (w *fakeWorkers) GetCount() int { return len(w.sessionCounts) }

func (w *fakeWorkers) GetLongestStall(eventloop.Time) time.Duration { return 0 }

func (w *fakeWorkers) ListEligible(string) (indexes []int) {
	for index := range w.sessionCounts {
		indexes = append(indexes, index)
	}
	return indexes
}

func (w *fakeWorkers) Send(workerIndex int, command mediaplane.Command) {
	if _, isSession := command.(mediaplane.PutSession); isSession {
		w.sessionCounts[workerIndex]++
	}
}

func newPool(workerCount int) (*scheduler.Pool, *fakeWorkers, *eventloop.Loop) {
	loop, workers := eventloop.New(startTime), &fakeWorkers{make([]int, workerCount)}
	getRunningTime := func() eventloop.RunningTime { return eventloop.RunningTime(loop.Now()) }
	config := scheduler.Config{Loop: loop, Workers: workers, GetRunningTime: getRunningTime, Responder: &liveness.Responder{}}
	return scheduler.NewPool(config), workers, loop
}

func TestSessionsAreAssignedToWorkers(t *testing.T) {
	type room struct {
		key  mediaplane.RoomKey
		size int
	}
	first, second := mediaplane.RoomKey{Name: "first", Epoch: 1}, mediaplane.RoomKey{Name: "second", Epoch: 1}
	for name, test := range map[string]struct {
		rooms    []room
		expected []int
	}{
		"a room fills one partition":       {[]room{{first, mediaplane.PartitionSize}}, []int{mediaplane.PartitionSize, 0}},
		"a larger room takes another":      {[]room{{first, mediaplane.PartitionSize + 1}}, []int{mediaplane.PartitionSize, 1}},
		"a new room takes the idle worker": {[]room{{first, 3}, {second, 2}}, []int{3, 2}},
		"two terms share a worker":         {[]room{{first, 3}, {mediaplane.RoomKey{Name: "first", Epoch: 2}, 3}}, []int{6, 0}},
	} {
		pool, workers, _ := newPool(2)
		for _, room := range test.rooms {
			pool.SendCommand(mediaplane.OpenRoom{Room: room.key})
			for index := range room.size {
				pool.SendCommand(mediaplane.PutSession{Key: mediaplane.SessionKey{Room: room.key, MemberID: protocol.MemberID(index + 1)}})
			}
		}
		if !slices.Equal(workers.sessionCounts, test.expected) {
			t.Errorf("%s: expected session counts %v, actual %v", name, test.expected, workers.sessionCounts)
		}
	}
}

func TestReplyWaitsForEveryWorkerOfAnOverdueProbe(t *testing.T) {
	pool, _, loop := newPool(2)
	replyCount := 0
	pool.RunIfResponsive("peer", func() { replyCount++ })
	loop.RunFor(liveness.TickInterval)
	pool.RunIfResponsive("peer", func() { replyCount++ })
	_, isComplete := pool.HandleProbeReply(mediaplane.ProbeReply{WorkerIndex: 0})
	if isHung := pool.IsHung(liveness.TickInterval); isComplete || !isHung || replyCount != 1 {
		t.Fatalf("expected a hung pool and 1 reply, actual isComplete %t, isHung %t and %d replies", isComplete, isHung, replyCount)
	}
	result, isComplete := pool.HandleProbeReply(mediaplane.ProbeReply{WorkerIndex: 1})
	pool.FinishProbe(scheduler.Occupancy{})
	if !isComplete || result.Delay != liveness.TickInterval || replyCount != 2 {
		t.Errorf("expected a delay of one tick and 2 replies, actual %+v and %d replies", result, replyCount)
	}
}

func TestStartsArePacedOnlyOnABusyPool(t *testing.T) {
	const itemCount = 50
	// A shedding level of 4 gives a CPU demand of 0.6, and one of 8 gives 1.2.
	for sheddingLevel, expected := range map[float64]int{0: itemCount, 4: 9, 8: 3} {
		pool, _, loop := newPool(1)
		loop.RunFor(scheduler.MeasurementInterval)
		pool.MeasureLoad(scheduler.Occupancy{})
		pool.HandleProbeReply(mediaplane.ProbeReply{SheddingLevel: sheddingLevel})
		pool.MeasureLoad(scheduler.Occupancy{})
		startCount := 0
		queue := scheduler.NewStartQueue(pool, scheduler.StartHandlers[int]{
			NeedsSession: func(int) bool { return true }, StartSession: func(int) { startCount++ }, HandleBacklog: func() {},
		})
		for item := range itemCount {
			queue.Enqueue(item)
		}
		immediateCount := startCount
		loop.RunFor(2 * time.Second)
		if immediateCount != expected || startCount != itemCount {
			t.Errorf("sheddingLevel %g: expected %d starts at once and %d in all, actual %d and %d",
				sheddingLevel, expected, itemCount, immediateCount, startCount)
		}
	}
}

func TestRestartsAreSpacedAndSkipObsoleteItems(t *testing.T) {
	for workerCount, spacing := range map[int]time.Duration{1: 16 * time.Millisecond, 4: 4 * time.Millisecond, 32: 2 * time.Millisecond} {
		pool, _, loop := newPool(workerCount)
		var delays []time.Duration
		queue := scheduler.NewRestartQueue(pool, func(item string) bool {
			delays = append(delays, loop.Now().Sub(startTime))
			return item != "obsolete"
		})
		for _, item := range []string{"first", "obsolete", "second", "third"} {
			queue.Enqueue(item)
		}
		loop.RunFor(time.Second)
		if expected := []time.Duration{0, spacing, spacing, 2 * spacing}; !slices.Equal(delays, expected) || queue.GetCount() != 0 {
			t.Errorf("workerCount %d: expected an empty queue after attempts at %v, actual attempts at %v", workerCount, expected, delays)
		}
	}
}

func TestBurstNeedsMoreThanTheBacklogThreshold(t *testing.T) {
	const threshold = scheduler.BacklogThreshold
	for _, test := range []struct {
		startCount, inheritedCount int
		age                        time.Duration
		expected                   bool
	}{
		{startCount: threshold},
		{startCount: threshold + 1, expected: true},
		{startCount: threshold + 1, age: 3 * time.Second},
		{inheritedCount: threshold},
		{inheritedCount: threshold + 1, expected: true},
		{inheritedCount: threshold + 1, age: 3 * time.Second},
	} {
		var meter scheduler.BurstMeter
		for range test.startCount {
			meter.RecordStart(startTime, 1)
		}
		for range test.inheritedCount {
			meter.RecordTakeover(startTime, 1)
		}
		if actual := meter.HasBurst(startTime.Add(test.age)); actual != test.expected {
			t.Errorf("%+v: HasBurst returned %t", test, actual)
		}
	}
}

func TestSessionWorkYieldsToAWorkerWithABacklog(t *testing.T) {
	const ms = time.Millisecond
	for backlog, expectedSpacing := range map[time.Duration]time.Duration{5 * ms: 16 * ms, 90 * ms: 90 * ms, time.Minute: 250 * ms} {
		pool, _, loop := newPool(1)
		pool.RunIfResponsive("peer", func() {})
		pool.HandleProbeReply(mediaplane.ProbeReply{Backlog: backlog})
		var restartTime eventloop.Time
		queue := scheduler.NewRestartQueue(pool, func(int) bool { restartTime = loop.Now(); return true })
		queue.Enqueue(1)
		queue.Enqueue(2)
		loop.RunFor(time.Second)
		if actual := restartTime.Sub(startTime); actual != expectedSpacing || pool.IsOverloaded() != (backlog > 5*ms) {
			t.Errorf("backlog %s: expected a spacing of %s, actual %s with IsOverloaded %t", backlog, expectedSpacing, actual, pool.IsOverloaded())
		}
	}
}
