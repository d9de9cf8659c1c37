package control_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// BenchmarkGenerationOpening wipes the store under 12,000 rooms of three members. The store answers in 2 ms at any
// load, so the transactions show its work. The callbacks are in real time, and the wait is in virtual time.
func BenchmarkGenerationOpening(b *testing.B) {
	const roomCount = 12_000
	for _, nodeCount := range []int{12, 100} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c := controltest.New(b, controltest.Options{
				NodeCount: nodeCount, GatewayCount: 4, ZoneCount: 3, MaxParticipants: 100_000, MaxConnections: 100_000,
			})
			c.Loop.RunFor(5 * time.Second)
			clients := startSurge(c, "", slices.Repeat([]int{3}, roomCount), 5*time.Second, true)
			c.Loop.RunFor(8 * time.Second)
			var nodeTime, gatewayTime time.Duration
			c.ObserveCallback = func(p *process, elapsed time.Duration) {
				if p.Node != nil {
					nodeTime = max(nodeTime, elapsed)
				} else {
					gatewayTime = max(gatewayTime, elapsed)
				}
			}
			var readCount, writeCount int
			c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
				if len(transaction.If) == 0 {
					readCount++
				} else {
					writeCount++
				}
			}
			// All processes share one heap here, whose collection would be charged to each.
			runtime.GC()
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			c.Loop.RunFor(time.Second)
			b.ReportMetric(1000*nodeTime.Seconds(), "usual-node-callback-ms")
			nodeTime, gatewayTime, readCount, writeCount = 0, 0, 0, 0
			loseStore(c, memstore.New())
			wait := c.WaitUntil(time.Minute, "the generation is open", func() bool {
				record := c.ReadGeneration()
				return record.ID != "" && !record.IsWaiting
			})
			b.ReportMetric(wait.Seconds(), "wait-s")
			b.ReportMetric(float64(readCount)/roomCount, "reads/room")
			b.ReportMetric(float64(writeCount)/roomCount, "writes/room")
			readCount, writeCount = 0, 0
			c.Loop.RunFor(2 * time.Second)
			b.ReportMetric(float64(readCount+writeCount)/roomCount, "later-transactions/room")
			b.ReportMetric(1000*nodeTime.Seconds(), "node-callback-ms")
			b.ReportMetric(1000*gatewayTime.Seconds(), "gateway-callback-ms")
			c.CheckRosters(clients...)
		})
	}
}
