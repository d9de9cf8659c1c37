package process

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

const (
	// The resident members keep the nodes' threads ticking, as on a node in use.
	residentMemberCount = 120
	measuredMemberCount = 300
	// settleTime covers a session's set-up, its standbys' included.
	settleTime = time.Second
	restTime   = 3 * time.Second
)

// BenchmarkJoinCost reports the CPU time of a join with a media session, and of a leave, summed over the processes
// of each role. The members are silent, and what they cost at rest is subtracted. Run it with -benchtime 1x.
func BenchmarkJoinCost(b *testing.B) {
	for _, rate := range []int{50, 500} {
		b.Run(fmt.Sprint("joinsPerSecond=", rate), func(b *testing.B) { measureJoinCost(b, time.Second/time.Duration(rate)) })
	}
}

func measureJoinCost(b *testing.B, interval time.Duration) {
	fixture := callFixture{startCluster(b, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 3, NodeMaxParticipants: 10_000}), b}
	runPaced := func(count int, action func(index int)) {
		var actions sync.WaitGroup
		for index, start := 0, time.Now(); index < count; index++ {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			actions.Go(func() { action(index) })
		}
		actions.Wait()
	}
	runPaced(residentMemberCount, func(index int) { fixture.joinRoom(fmt.Sprint("resident-", index/joinsPerRoom), fmt.Sprint(index)) })
	time.Sleep(settleTime)

	// measureCPU returns each role's CPU seconds during action, and its duration in seconds.
	measureCPU := func(action func()) (map[config.Role]float64, float64) {
		cpuSeconds := map[config.Role]float64{}
		addCPUTimes := func(sign float64) {
			for _, process := range fixture.Processes {
				status, err := process.GetStatus(b.Context())
				requireNoError(b, err)
				cpuSeconds[process.Role] += sign * status.CPUTime.Seconds()
			}
		}
		addCPUTimes(-1)
		start := time.Now()
		action()
		addCPUTimes(1)
		return cpuSeconds, time.Since(start).Seconds()
	}
	rest := func() { time.Sleep(restTime) }
	before, _ := measureCPU(rest)
	reportCost := func(name string, action func(index int)) {
		active, activeSeconds := measureCPU(func() { runPaced(measuredMemberCount, action) })
		settling, _ := measureCPU(func() { time.Sleep(settleTime) })
		after, _ := measureCPU(rest)
		for role := range active {
			background := ((before[role]+after[role])/2*activeSeconds + after[role]*settleTime.Seconds()) / restTime.Seconds()
			b.ReportMetric((active[role]+settling[role]-background)*1000/measuredMemberCount, fmt.Sprintf("%s-ms/%s", role, name))
		}
		before = after
	}
	rooms := make([]*client.Room, measuredMemberCount)
	reportCost("join", func(index int) {
		rooms[index] = fixture.joinRoom(fmt.Sprint("room-", index%(measuredMemberCount/joinsPerRoom)), fmt.Sprint(index))
	})
	reportCost("leave", func(index int) { requireNoError(b, rooms[index].Leave(b.Context())) })
}
