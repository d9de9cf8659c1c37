package role

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/curvato/steadycall/internal/config"
)

// collectorSettings trade memory for CPU time. A loaded forwarding node can collect
// often, because most of its heap is frame buffers without pointers.
var collectorSettings = map[config.Role]struct {
	percent        int
	minGrowthBytes uint64
}{
	config.RoleSFU:     {30, 32 << 20},
	config.RoleGateway: {100, 128 << 20},
	config.RoleStore:   {100, 256 << 20},
}

// minLiveBytes is the heap size below which the Go runtime scales its target as if the heap had this size.
const minLiveBytes = 4 << 20

// tuneCollector lets the heap grow between two collections by percent, or by minGrowthBytes if
// that is more. A collection has a fixed cost, which a small heap would otherwise pay many times
// a second during a surge of joins. The GOGC variable takes precedence.
func tuneCollector(percent int, minGrowthBytes uint64) {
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
	debug.SetGCPercent(max(percent, int(100*minGrowthBytes/max(liveBytes, minLiveBytes))))
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*int), func(struct{}) { tuneCollector(percent, minGrowthBytes) }, struct{}{})
}
