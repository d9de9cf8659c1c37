package process

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

var (
	backlogNodeCount  = flag.Int("backlog-nodes", 100, "nodes in BenchmarkStoreBacklog")
	backlogRoomCount  = flag.Int("backlog-rooms", 3400, "rooms in BenchmarkStoreBacklog")
	backlogStreamRate = flag.Int("backlog-stream-rate", 440_000, "bytes a second of each connection between members in BenchmarkStoreBacklog")
)

const (
	backlogDuration = 40 * time.Second
	// The rooms start within backlogArrivalTime.
	backlogArrivalTime = 10 * time.Second
	backlogRoundTrip   = 200 * time.Millisecond
	takeoverInterval   = 200 * time.Millisecond
)

// claimRoom repeats a claim until it has succeeded.
func (s loopStore) claimRoom(room string, done func(*roster.Writer)) {
	retry := func() { s.runner.Loop.RunAfter(roster.RetryInterval, func() { s.claimRoom(room, done) }) }
	roster.ReadHeader(s, room, func(header roster.Header, err error) {
		if err != nil {
			retry()
			return
		}
		owner := roster.Grant{Address: fmt.Sprintf("10.0.0.%d:7891", rand.IntN(250)), Incarnation: rand.Uint64(), Epoch: header.LastEpoch + 1}
		roster.Claim(s.runner.Loop, s, header, owner, func(writer *roster.Writer, err error) {
			if err != nil {
				retry()
				return
			}
			writer.HandleCommit, writer.HandleFenced = func([]roster.Change) {}, func(roster.Grant) {}
			done(writer)
		})
	})
}

// joinInTurn commits remainingCount joins, each in its own transaction, and calls handleJoin after each.
func joinInTurn(writer *roster.Writer, remainingCount int, handleJoin func()) {
	if remainingCount == 0 {
		return
	}
	member := protocol.Member{Identity: fmt.Sprint("user-", rand.Uint32()), Name: fmt.Sprintf("%x %x", rand.Uint32(), rand.Uint32())}
	writer.StageJoin(roster.Record{Member: member, RequestID: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())})
	writer.RunAfterCommit(func() {
		handleJoin()
		joinInTurn(writer, remainingCount-1, handleJoin)
	})
}

// BenchmarkStoreBacklog offers a surge to three members whose links are distant and slow, and meanwhile takes over rooms that
// have a member. The nodes reach the members without delay. Run it with -benchtime 1x.
func BenchmarkStoreBacklog(b *testing.B) {
	cluster := startCluster(b, devcluster.Options{
		StoreCount: 3, ZoneCount: 3, IsPartitionable: true, ZoneRoundTrip: backlogRoundTrip,
		GetStreamRate: func(_, _ *devcluster.Process) bwe.Bitrate { return bwe.Bitrate(8 * *backlogStreamRate) },
	})
	var nodes []loopStore
	for range *backlogNodeCount {
		client, err := cluster.OpenStore()
		requireNoError(b, err)
		defer client.Close()
		node := loopStore{client, eventloop.NewRunner()}
		nodes = append(nodes, node)
		go node.runner.Run(b.Context())
	}
	runOnNode := func(index int, delay time.Duration, run func(loopStore)) {
		node := nodes[index%len(nodes)]
		time.AfterFunc(delay, func() { node.runner.Post(func() { run(node) }) })
	}
	takeoverDurations := make([]atomic.Int64, backlogDuration/2/takeoverInterval)
	var prepared sync.WaitGroup
	prepared.Add(len(takeoverDurations))
	for index := range takeoverDurations {
		runOnNode(index, time.Second, func(node loopStore) {
			node.claimRoom(fmt.Sprint("call-", index), func(writer *roster.Writer) { joinInTurn(writer, 1, prepared.Done) })
		})
	}
	prepared.Wait()

	startTime := time.Now()
	var joinCount, lastJoinTime atomic.Int64
	for index := range *backlogRoomCount {
		runOnNode(index, rand.N(backlogArrivalTime), func(node loopStore) {
			node.claimRoom(fmt.Sprintf("meeting-%016x", rand.Uint64()), func(writer *roster.Writer) {
				issueGrant := func() roster.Grant {
					return writer.IssueGrant(fmt.Sprintf("10.0.0.%d:7891", rand.IntN(250)), rand.Uint64())
				}
				writer.StageStandbys(issueGrant(), issueGrant())
				joinInTurn(writer, joinsPerRoom, func() {
					joinCount.Add(1)
					lastJoinTime.Store(int64(time.Since(startTime)))
				})
			})
		})
	}
	for index := range takeoverDurations {
		delay := backlogArrivalTime/2 + time.Duration(index)*takeoverInterval
		// A takeover that never commits counts until the end.
		takeoverDurations[index].Store(int64(backlogDuration - delay))
		runOnNode(index, delay, func(node loopStore) {
			node.claimRoom(fmt.Sprint("call-", index), func(*roster.Writer) { takeoverDurations[index].Store(int64(time.Since(startTime) - delay)) })
		})
	}
	time.Sleep(backlogDuration)

	var durations []time.Duration
	for index := range takeoverDurations {
		durations = append(durations, time.Duration(takeoverDurations[index].Load()))
	}
	slices.Sort(durations)
	var failureCount uint64
	for _, node := range nodes {
		failureCount += node.Store.(*etcdstore.Client).GetWriteFailures().Other
	}
	b.ReportMetric(100*float64(joinCount.Load())/float64(*backlogRoomCount*joinsPerRoom), "%admitted")
	b.ReportMetric(time.Duration(lastJoinTime.Load()).Seconds(), "last-join-s")
	b.ReportMetric(float64(failureCount), "failed-writes")
	b.ReportMetric(durations[len(durations)/2].Seconds(), "claim-p50-s")
	b.ReportMetric(durations[len(durations)-1].Seconds(), "claim-max-s")
}
