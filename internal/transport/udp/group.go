package udp

import (
	"context"
	"runtime"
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

// packRunners assigns each Runner to the first thread that has capacity for it.
func packRunners(runners []*Runner) (assignments [][]*Runner) {
	for _, r := range runners {
		index := 0
		for index < len(assignments) && sumLoad(assignments[index])+r.load > packedLoad {
			index++
		}
		if index == len(assignments) {
			assignments = append(assignments, nil)
		}
		assignments[index] = append(assignments[index], r)
	}
	return assignments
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
