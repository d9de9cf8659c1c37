package udp

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// packedLoad is the load up to which Runners are put on one thread, and
	// splitLoad the load at which they are separated again. Higher values save
	// wake-ups and lengthen each pass.
	packedLoad = 0.65
	splitLoad  = 0.85
	// repackInterval is how soon threads are merged after the load has fallen.
	repackInterval = 2 * time.Second
)

// RunGroup is Run for several Runners with the same tick, on as few threads as
// their load needs. Waking a thread costs as much as forwarding about ten
// packets, so one thread for each lightly loaded Runner would cost more than the traffic.
func RunGroup(ctx context.Context, runners []*Runner) {
	var threads []*thread
	reservedCount := 0
	for ctx.Err() == nil {
		assignments := packRunners(runners)
		// The reservation only grows, because each change stops the world.
		if runners[0].tick > 0 && len(assignments) > reservedCount {
			reserveProcessors(len(assignments) - reservedCount)
			reservedCount = len(assignments)
		}
		packingContext, repack := context.WithCancel(ctx)
		repackTimer := time.AfterFunc(repackInterval, repack)
		if len(assignments) == 1 {
			repackTimer.Stop()
		}
		var group sync.WaitGroup
		for index, assigned := range assignments {
			if index == len(threads) {
				threads = append(threads, new(thread))
			}
			t := threads[index]
			group.Go(func() { t.run(packingContext, assigned, repack) })
		}
		group.Wait()
		repackTimer.Stop()
		repack()
	}
	reserveProcessors(-reservedCount)
	for _, r := range runners {
		r.close()
	}
}

// packRunners balances the Runners over the fewest threads such that each has at most packedLoad, or one Runner.
func packRunners(runners []*Runner) [][]*Runner {
	runners = slices.SortedStableFunc(slices.Values(runners), func(first, second *Runner) int {
		return cmp.Compare(second.load, first.load)
	})
	isOverloaded := func(assigned []*Runner) bool { return len(assigned) > 1 && sumLoad(assigned) > packedLoad }
	for threadCount := 1; ; threadCount++ {
		assignments, loads := make([][]*Runner, threadCount), make([]float64, threadCount)
		for _, r := range runners {
			index := slices.Index(loads, slices.Min(loads))
			assignments[index], loads[index] = append(assignments[index], r), loads[index]+r.load
		}
		if !slices.ContainsFunc(assignments, isOverloaded) {
			return assignments
		}
	}
}

func sumLoad(runners []*Runner) (load float64) {
	for _, r := range runners {
		load += r.load
	}
	return load
}

var processorMutex sync.Mutex

// reserveProcessors adjusts GOMAXPROCS, because a ticking thread keeps its
// processor while it sleeps and would otherwise starve other goroutines.
func reserveProcessors(count int) {
	if count != 0 {
		processorMutex.Lock()
		defer processorMutex.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	}
}
