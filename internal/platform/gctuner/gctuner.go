// Package gctuner tunes the process's garbage collector. The GOGC variable takes precedence over all of it.
package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// minLiveBytes is the heap size below which the Go runtime scales its target as if the heap had this size.
	minLiveBytes = 4 << 20
	// Even in a pause, a collection starts once the heap has grown by pausePercent and by pauseGrowthBytes.
	// That covers a takeover of a full node. Without a limit, a flood of joins could exhaust the memory.
	pausePercent     = 100
	pauseGrowthBytes = 256 << 20
)

// state is global because the collector is.
var state struct {
	mutex sync.Mutex
	// percent and minGrowthBytes are the arguments of Tune, or 0 unless it is in force.
	percent        int
	minGrowthBytes uint64
	isPaused       bool
}

// Tune lets the heap grow between two collections by percent, or by minGrowthBytes if that is more. A
// collection has a fixed cost, which a small heap would otherwise pay many times a second during a surge of joins.
func Tune(percent int, minGrowthBytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.percent, state.minGrowthBytes = percent, minGrowthBytes
	applyState()
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*int), func(struct{}) { Tune(percent, minGrowthBytes) }, struct{}{})
}

// applyState needs the mutex.
func applyState() {
	// The percentage applies to the sum of these.
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	var liveBytes uint64
	for _, sample := range samples {
		liveBytes += sample.Value.Uint64()
	}
	percent, minGrowthBytes := state.percent, state.minGrowthBytes
	if state.isPaused {
		percent, minGrowthBytes = max(percent, pausePercent), max(minGrowthBytes, pauseGrowthBytes)
	}
	debug.SetGCPercent(max(percent, int(100*minGrowthBytes/max(liveBytes, minLiveBytes))))
}

// Pause postpones collections for duration, in a process that has called Tune. A call during a
// pause does not extend it. It stops the world briefly.
func Pause(duration time.Duration) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.percent == 0 || state.isPaused {
		return
	}
	state.isPaused = true
	applyState()
	time.AfterFunc(duration, func() {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		state.isPaused = false
		applyState()
	})
}
