package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Faults, joins and leaves start within activeTime. Every fault has ended
// maxFaultLength later, and the cluster then has settleTime to converge.
const (
	activeTime     = 12 * time.Second
	maxFaultLength = 9 * time.Second
	settleTime     = 12 * time.Second
	maxFaultCount  = 6
)

// Schedule is a small scenario, kept as the YAML of its parts so that a finding is a file that "steadycall sim"
// replays.
type Schedule struct {
	Seed          uint64
	Cluster       string
	Rooms, Faults []string
}

// The slow links keep the packet count, and so the cost of a schedule, low.
const linkProfiles = `links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
`

// FormatYAML returns the schedule as a scenario file.
func (s Schedule) FormatYAML() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed: %d\nduration: %s\ncluster: %s\n%s",
		s.Seed, activeTime+maxFaultLength+settleTime, s.Cluster, linkProfiles)
	for index, items := range [][]string{s.Rooms, s.Faults} {
		text.WriteString([]string{"rooms:\n", "faults:\n"}[index])
		for _, item := range items {
			fmt.Fprintf(&text, "  - %s\n", item)
		}
	}
	return text.String()
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Truncate(10 * time.Millisecond)
}

// DrawSchedule returns the schedule of a seed.
func DrawSchedule(seed uint64) Schedule { return drawSchedule(seed, plainShape) }

// DrawSpreadSchedule returns a schedule whose rooms span nodes.
func DrawSpreadSchedule(seed uint64) Schedule { return drawSchedule(seed, spreadShape) }

// scheduleShape holds the choices that differ between the kinds of schedule.
type scheduleShape struct {
	roomSizes, cameraCounts []int
	clusterSettings         string
}

var (
	plainShape  = scheduleShape{[]int{2, 3, 4}, []int{0, 1, 1, 3}, ""}
	spreadShape = scheduleShape{[]int{3, 4, 5}, []int{0, 1, 1, 3}, ", node_egress: 16Mbps, node_section_size: 2"}
)

func drawSchedule(seed uint64, shape scheduleShape) Schedule {
	random := (&scenario.Scenario{Seed: seed}).NewRandom(scenario.StreamSearch, 0)
	schedule := Schedule{Seed: seed, Cluster: drawCluster(random, shape.clusterSettings)}
	drawRoom := func(name, timing string) string {
		return fmt.Sprintf("{name: %s, size: %d, cameras: %d, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, %s}",
			name, drawOne(random, shape.roomSizes...), drawOne(random, shape.cameraCounts...), timing)
	}
	schedule.Rooms = []string{drawRoom("early", "join: {over: 1s}")}
	at := drawDuration(random, activeTime/2)
	for index := range 1 + random.IntN(maxFaultCount) {
		schedule.Faults = append(schedule.Faults, drawFault(random, at))
		if index < 2 {
			// These members join, or leave, while the fault strikes.
			start, stay := max(0, at-drawDuration(random, time.Second)), "0s"
			if random.IntN(2) == 0 {
				start, stay = max(0, start-2*time.Second), "[1500ms, 3s]"
			}
			schedule.Rooms = append(schedule.Rooms,
				drawRoom(fmt.Sprintf("fault%d", index), fmt.Sprintf("join: {start: %s, over: 1s}, stay: %s", start, stay)))
		}
		// Short gaps land within the takeover and the ICE restart that follow the previous fault.
		at = min(activeTime, at+drawDuration(random,
			drawOne(random, 100*time.Millisecond, time.Second, time.Second, 5*time.Second)))
	}
	return schedule
}

// drawCluster returns a small cluster. A quarter are nearly full, a fifth have distant zones, and a fifth little CPU.
func drawCluster(random *rand.Rand, settings string) string {
	return fmt.Sprintf("{sfu_nodes: %d, zones: %d, node_max_participants: %d%s%s%s}",
		drawOne(random, 2, 3, 3, 4, 5), drawOne(random, 1, 2, 3), drawOne(random, 0, 0, 0, 5),
		drawOptional(random, 0.3, ", zone_rtt: %s", "20ms", "80ms", "150ms", "250ms"),
		drawOptional(random, 0.2, ", machine: small-vm, node_cores: %s", "0.2", "0.4", "1.4"), settings)
}

// drawOptional formats one of choices with the given probability, and otherwise returns an empty string.
func drawOptional(random *rand.Rand, probability float64, format string, choices ...string) string {
	if random.Float64() >= probability {
		return ""
	}
	return fmt.Sprintf(format, drawOne(random, choices...))
}

func drawFault(random *rand.Rand, at time.Duration) string {
	action := drawOne(random, scenario.ActionKill, scenario.ActionCrash, scenario.ActionPause, scenario.ActionIsolate,
		scenario.ActionIsolateInbound, scenario.ActionIsolatePeers, scenario.ActionThrottle, scenario.ActionDrain,
		scenario.ActionPacketLoss, scenario.ActionRateLimit, scenario.ActionClockStep,
		drawOne(random, scenario.ActionIsolateClients, scenario.ActionIsolateClientsOutbound, scenario.ActionPartition))
	target := drawOne(random, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU,
		scenario.TargetBusiestSFU,
		scenario.TargetRandomSFU, scenario.TargetStandbyOfBusiest, scenario.TargetStandbyOfBusiest,
		scenario.TargetBusiestGateway,
		scenario.TargetRandomGateway, scenario.TargetStoreLeader, scenario.TargetRandomStore, scenario.TargetAllStores,
		scenario.TargetRandomZone, scenario.TargetRandomClient, scenario.TargetRandomClient)
	if target == scenario.TargetRandomClient {
		action = drawOne(random, scenario.ActionIsolate, scenario.ActionRebind)
	}
	// Lengths near the suspicion timeout make a node return while it is being replaced.
	length := 10*time.Millisecond +
		drawDuration(random, drawOne(random, 800*time.Millisecond, 3*time.Second, maxFaultLength))
	return fmt.Sprintf("{at: %s, action: %s%s, target: %q, count: %d, recover_after: %s}",
		at, action, drawParameter(random, action), target, drawOne(random, 1, 1, 1, 1, 2), length)
}

func drawParameter(random *rand.Rand, action scenario.Action) string {
	switch action {
	case scenario.ActionPacketLoss:
		return ", share: " + drawOne(random, "5%", "25%", "25%", "60%")
	case scenario.ActionRateLimit:
		return ", rate: " + drawOne(random, "300kbps", "700kbps", "1500kbps")
	case scenario.ActionClockStep:
		// A gateway whose clock is further ahead rightly takes the clients' tokens for expired.
		return ", offset: " + drawOne(random, "-1h", "-6m", "-30s", "-2s", "2s", "30s", "90s")
	default:
		return ""
	}
}
