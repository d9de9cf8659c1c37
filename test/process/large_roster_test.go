package process

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

var largeRoomCount = flag.Int("rooms", 120_000, "number of rooms, of six members each, in BenchmarkLargeRoster")

const (
	// largeRoomsPerSecond adds 1,000 joins a second while the large roster is measured.
	largeRoomsPerSecond = 1000 / joinsPerRoom
	// measurementPeriod spans two compactions and one scan of the headers.
	measurementPeriod = time.Minute
)

// BenchmarkLargeRoster fills a three-member store, and then logs what each use of it costs. Run it with -benchtime 1x.
func BenchmarkLargeRoster(b *testing.B) {
	cluster := startCluster(b, devcluster.Options{StoreCount: 3, GatewayCount: 1, SFUCount: 1})
	// The node would adopt the rooms, whose owner does not exist.
	cluster.GetProcesses(config.RoleSFU)[0].Kill()
	members := cluster.GetProcesses(config.RoleStore)
	logDuration := func(description string, run func() any) {
		startTime := time.Now()
		result := run()
		b.Logf("%s: %v, in %s", description, result, time.Since(startTime).Round(time.Millisecond))
	}
	logDuration("fill", func() any { fillRooms(b, cluster, 4, *largeRoomCount); return *largeRoomCount * joinsPerRoom })
	client, err := cluster.OpenStore()
	requireNoError(b, err)
	defer client.Close()
	node := loopStore{client, eventloop.NewRunner()}
	go node.runner.Run(b.Context())

	logDuration("joins beside the header scan", func() any {
		return measureJoins(node, "scan", func() {
			for bucket := range schema.BucketCount {
				time.Sleep(measurementPeriod / schema.BucketCount)
				roster.ListHeaders(node, bucket, bucket+1, func([]roster.Header, error) {})
			}
		})
	})
	logDuration("members", func() any { return describeMembers(b, members) })
	logDuration("joins beside a room list", func() any {
		return measureJoins(node, "list", func() { logDuration("room list", func() any { return fetchRoomList(b, cluster) }) })
	})
	logDuration("joins beside a backup", func() any {
		return measureJoins(node, "backup", func() {
			logDuration("backup", func() any {
				return fmt.Sprint(backup.Save(func(t store.Transaction) (store.Result, error) { return client.Run(t, time.Minute) }, io.Discard))
			})
		})
	})
	leader := members[slices.IndexFunc(members, func(member *devcluster.Process) bool { return getMemberStatus(member).IsLeader })]
	logDuration("joins while the leader is killed and returns empty", func() any {
		return measureJoins(node, "restart", func() {
			leader.Kill()
			requireNoError(b, leader.Wipe())
			requireNoError(b, leader.Restart())
			ctx, cancel := context.WithTimeout(b.Context(), 3*time.Minute)
			defer cancel()
			requireNoError(b, leader.WaitUntilReady(ctx))
		})
	})
	logDuration("members", func() any { return describeMembers(b, members) })
}

// measureJoins fills new rooms at a constant rate while run lasts, and describes the time of their six successive joins.
func measureJoins(node loopStore, prefix string, run func()) string {
	var durations []time.Duration
	var remaining sync.WaitGroup
	isDone := make(chan struct{})
	remaining.Go(func() {
		for index, ticks := 0, time.Tick(time.Second/largeRoomsPerSecond); ; index++ {
			startTime := time.Now()
			remaining.Add(1)
			node.fillRoom(fmt.Sprint(prefix, index), func() {
				durations = append(durations, time.Since(startTime).Round(time.Millisecond))
				remaining.Done()
			})
			select {
			case <-isDone:
				return
			case <-ticks:
			}
		}
	})
	run()
	close(isDone)
	remaining.Wait()
	slices.Sort(durations)
	return fmt.Sprintf("a room's 14 successive transactions take p50 %s, p99 %s, at most %s",
		durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
}

func describeMembers(b *testing.B, members []*devcluster.Process) (descriptions []string) {
	for _, member := range members {
		status, err := member.GetStatus(b.Context())
		requireNoError(b, err)
		descriptions = append(descriptions, fmt.Sprintf("database %d MB, resident %d MB;", status.Store.DatabaseBytes>>20, status.ResidentBytes>>20))
	}
	return descriptions
}

func fetchRoomList(b *testing.B, cluster *devcluster.Cluster) string {
	statusCode, body := fetchText(b, http.MethodGet, cluster.GatewayURLs[0]+admin.APIPath+"rooms", cluster.AdminToken)
	return fmt.Sprintf("HTTP %d with %d bytes", statusCode, len(body))
}
