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

// minLiveBytes is the heap size below which the Go runtime scales its target as if the heap had this size.
const minLiveBytes = 4 << 20

// state is global because the collector is.
var state struct {
	mutex sync.Mutex
	// percent is the setting outside a pause, or 0 unless Tune is in force.
	percent  int
	isPaused bool
}

// Tune lets the heap grow between two collections by percent, or by minGrowthBytes if that is
// more. A collection has a fixed cost, which a small heap would otherwise pay many times a second during a surge of joins.
func Tune(percent int, minGrowthBytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// The percentage applies to the sum of these.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var liveBytes uint64
	for _, sample := range samples {
		liveBytes += sample.Value.Uint64()
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.percent = max(percent, int(100*minGrowthBytes/max(liveBytes, minLiveBytes))); !state.isPaused {
		debug.SetGCPercent(state.percent)
	}
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*int), func(struct{}) { Tune(percent, minGrowthBytes) }, struct{}{})
}

// Pause starts no collection for duration, in a process that has called Tune. A call during a
// pause does not extend it. It blocks until a collection in progress has ended.
func Pause(duration time.Duration) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.percent == 0 || state.isPaused {
		return
	}
	state.isPaused = true
	debug.SetGCPercent(-1)
	time.AfterFunc(duration, func() {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		state.isPaused = false
		debug.SetGCPercent(state.percent)
	})
}
