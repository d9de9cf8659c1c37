package process

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// activeRoomCount saturates the store. Each room waits for a write and then a read, so with a quarter as many their latency sets the rate.
	activeRoomCount = 3200
	joinsPerRoom    = 6
	requestID       = "0123456789abcdef0123456789abcdef"
)

// loopStore runs the callbacks of a Store on a Runner.
type loopStore struct {
	store.Store
	runner *eventloop.Runner
}

func (s loopStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.Store.Execute(transaction, func(result store.Result, err error) { s.runner.Post(func() { done(result, err) }) })
}

// fillRoom does an owner's store work for a room whose joins arrive too far apart to share a transaction.
func (s loopStore) fillRoom(room string, done func()) {
	roster.ReadHeader(s, room, func(header roster.Header, err error) {
		if err != nil {
			s.fillRoom(room, done)
			return
		}
		roster.Claim(s.runner.Loop, s, header, roster.Grant{Address: "node", Epoch: header.LastEpoch + 1}, func(writer *roster.Writer, err error) {
			if err != nil {
				s.fillRoom(room, done)
				return
			}
			writer.HandleCommit = func([]roster.Change) {}
			var joinNext func()
			joinNext = func() {
				if count := writer.Committed.GetMemberCount(); count < joinsPerRoom {
					writer.StageJoin(roster.Record{Member: protocol.Member{Identity: fmt.Sprint("user-", count), Name: "Firstname Lastname"}, RequestID: requestID})
					// Each member's gateway has some node look the room up.
					writer.RunAfterCommit(func() { roster.ReadHeader(s, room, func(roster.Header, error) { joinNext() }) })
				} else {
					done()
				}
			}
			joinNext()
		})
	})
}

// fillRooms fills rooms "0" to roomCount-1 from nodeCount nodes, with activeRoomCount rooms in progress.
func fillRooms(t testing.TB, cluster *devcluster.Cluster, nodeCount, roomCount int) {
	var startedCount atomic.Int64
	var remaining sync.WaitGroup
	remaining.Add(roomCount)
	for range nodeCount {
		client, err := cluster.OpenStore()
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		node := loopStore{client, eventloop.NewRunner()}
		var fillNext func()
		fillNext = func() {
			if index := int(startedCount.Add(1)) - 1; index < roomCount {
				node.fillRoom(fmt.Sprint(index), func() {
					remaining.Done()
					fillNext()
				})
			}
		}
		for range activeRoomCount / nodeCount {
			node.runner.Post(fillNext)
		}
		go node.runner.Run(t.Context())
	}
	remaining.Wait()
}

func TestBatchedRosterWritesAllCommit(t *testing.T) {
	const roomCount = 300
	cluster := startCluster(t, devcluster.Options{StoreCount: 1})
	fillRooms(t, cluster, 40, roomCount)
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	defer client.Close()
	for index := range roomCount {
		result, err := client.Run(roster.NewReadTransaction(fmt.Sprint(index)), 10*time.Second)
		requireNoError(t, err)
		committed, err := roster.ParseCommitted(result)
		requireNoError(t, err)
		if committed.Version != joinsPerRoom || len(committed.Members) != joinsPerRoom || len(committed.Changes) != joinsPerRoom {
			t.Fatalf("room %d is %+v, expected %d joins", index, committed, joinsPerRoom)
		}
	}
}

// BenchmarkRosterJoins finds the join rate that a three-member store sustains. One iteration is one room.
// Few nodes batch their own transactions; with many, only the store can.
func BenchmarkRosterJoins(b *testing.B) {
	for _, nodeCount := range []int{4, 400} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) { measureJoinRate(b, nodeCount) })
	}
}

func measureJoinRate(b *testing.B, nodeCount int) {
	cluster := startCluster(b, devcluster.Options{StoreCount: 3})
	b.ResetTimer()
	fillRooms(b, cluster, nodeCount, b.N)
	b.StopTimer()
	var cpuTime time.Duration
	for _, member := range cluster.Processes {
		member.Kill()
		cpuTime += member.GetEndedCPUTime()
	}
	joinCount := float64(b.N * joinsPerRoom)
	b.ReportMetric(joinCount/b.Elapsed().Seconds(), "joins/s")
	b.ReportMetric(float64(cpuTime.Microseconds())/joinCount, "store-µs/join")
}
