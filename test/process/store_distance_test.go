package process

import (
	"flag"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
)

var storeRoundTrip = flag.Duration("store-round-trip", 250*time.Millisecond, "distance in TestStoreAcrossDistantZones")

func TestStoreAcrossDistantZones(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	cluster := startCluster(t, devcluster.Options{StoreCount: 3, ZoneCount: 3, ZoneRoundTrip: *storeRoundTrip})
	t.Logf("cold start: %s", time.Since(startTime))
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	defer client.Close()
	waitUntil(t, "the client to connect", client.IsConnected)
	for range 3 {
		requireNoError(t, executeWrite(client))
	}
	for _, process := range cluster.Processes {
		if getMemberStatus(process).IsLeader {
			process.Pause()
		}
	}
	startTime = time.Now()
	waitUntil(t, "a write under a new leader", func() bool { return executeWrite(client) == nil })
	t.Logf("write after the leader's pause: %s", time.Since(startTime))
}
