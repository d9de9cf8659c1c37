package process

import (
	"flag"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
)

var storeRoundTrip = flag.Duration("store-round-trip", 220*time.Millisecond, "distance in TestStoreAcrossDistantZones")

// A new connection to a member's state port takes three round trips, which is just over the timeout of one poll.
func TestStoreAcrossDistantZones(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{StoreCount: 3, ZoneCount: 3, IsPartitionable: true, ZoneRoundTrip: *storeRoundTrip}
	cluster := startCluster(t, options)
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	defer client.Close()
	for _, process := range cluster.Processes {
		if getMemberStatus(process).IsLeader {
			process.Pause()
		}
	}
	waitUntil(t, "a write under a new leader", func() bool {
		result := make(chan error, 1)
		client.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "key"}}}, func(_ store.Result, err error) { result <- err })
		return <-result == nil
	})
}
