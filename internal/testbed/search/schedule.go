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
	minRoomSize    = 2
)

// Schedule is a small scenario, kept as the YAML of its parts so that a finding is a file that "steadycall sim" replays.
type Schedule struct {
	Seed    uint64
	Cluster string
	// ExtraLinks holds link profiles beside linkProfiles.
	ExtraLinks    string
	Rooms, Faults []string
}

// The slow links keep the packet count, and so the cost of a schedule, low.
const linkProfiles = `links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
`

const varyingLinkProfile = `  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
`

// FormatYAML returns the schedule as a scenario file.
func (s Schedule) FormatYAML() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed: %d\nduration: %s\ncluster: %s\n%s", s.Seed,
		activeTime+maxFaultLength+settleTime, s.Cluster, linkProfiles+s.ExtraLinks)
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
func (o Options) DrawSchedule(seed uint64) Schedule {
	newRandom := func(index int) *rand.Rand {
		return (&scenario.Scenario{Seed: seed}).NewRandom(scenario.StreamSearch, index)
	}
	random := newRandom(baseStreamIndex)
	schedule := Schedule{
		Seed: seed,
		Cluster: fmt.Sprintf("{sfu_nodes: %d, zones: %d, node_max_participants: %d}",
			drawOne(random, 2, 3, 3, 4, 5), drawOne(random, 1, 2, 3), drawOne(random, 0, 0, 0, 5)),
	}
	if o.IsExtended {
		schedule.ExtraLinks = varyingLinkProfile
	}
	drawRoom := func(name, timing string) string {
		if o.IsExtended {
			size := drawOne(random, minRoomSize, 3, 4, 6)
			return fmt.Sprintf("{name: %s, size: %d, cameras: %d, screen_shares: %d, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, %s}",
				name, size, min(size, drawOne(random, 0, 1, 3)), drawOne(random, 0, 0, 0, 1), timing)
		}
		return fmt.Sprintf("{name: %s, size: %d, cameras: %d, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, %s}",
			name, drawOne(random, minRoomSize, 3, 4), drawOne(random, 0, 1, 1), timing)
	}
	schedule.Rooms = []string{drawRoom("early", "join: {over: 1s}")}
	at := drawDuration(random, activeTime/2)
	var faultTimes []time.Duration
	for index := range 1 + random.IntN(maxFaultCount) {
		schedule.Faults, faultTimes = append(schedule.Faults, o.drawFault(random, at)), append(faultTimes, at)
		if index < 2 {
			// These members join, or leave, while the fault strikes.
			start, stay := max(0, at-drawDuration(random, time.Second)), "0s"
			if random.IntN(2) == 0 {
				start, stay = max(0, start-2*time.Second), "[1500ms, 3s]"
			}
			schedule.Rooms = append(schedule.Rooms, drawRoom(fmt.Sprintf("fault%d", index), fmt.Sprintf("join: {start: %s, over: 1s}, stay: %s", start, stay)))
		}
		// Short gaps land within the takeover and the ICE restart that follow the previous fault.
		at = min(activeTime, at+drawDuration(random, drawOne(random, 100*time.Millisecond, time.Second, time.Second, 5*time.Second)))
	}
	schedule.drawEarlierClients(newRandom(clientStreamIndex))
	if o.HasRegions {
		schedule.drawRegions(newRandom(regionStreamIndex), faultTimes)
	}
	if o.IsSpread {
		schedule.Cluster = addKey(schedule.Cluster, "section_size", drawOne(newRandom(sectionStreamIndex), "1", "2", "2"))
	}
	if o.HasRequests {
		requestRandom := newRandom(requestStreamIndex)
		if schedule.drawRequests(requestRandom, faultTimes); o.IsExtended {
			schedule.drawRevival(requestRandom)
		}
	}
	schedule.drawBlocks(newRandom(blockStreamIndex))
	if o.HasAudience {
		schedule.drawAudience(newRandom(audienceStreamIndex), faultTimes)
	}
	if o.HasLimitedCPU {
		schedule.drawCPUShortage(newRandom(cpuStreamIndex))
	}
	return schedule
}

// drawCPUShortage limits every node's CPU. In half of the schedules several nodes also lose most of it for a while.
func (s *Schedule) drawCPUShortage(random *rand.Rand) {
	s.Cluster = addKey(s.Cluster, "node_cores", drawOne(random,
		"0.05", "0.05", "0.2, machine: small-vm", "0.3, machine: small-vm", "0.5, machine: small-vm"))
	if random.IntN(2) == 0 {
		s.Faults = append(s.Faults, fmt.Sprintf("{at: %s, action: %s, target: %q, count: %d, recover_after: %s}",
			drawDuration(random, activeTime), scenario.ActionThrottle, scenario.TargetRandomSFU, drawOne(random, 2, 3, 5),
			time.Second+drawDuration(random, maxFaultLength-time.Second)))
	}
}

func (o Options) drawFault(random *rand.Rand, at time.Duration) string {
	action := drawOne(random, scenario.ActionKill, scenario.ActionCrash, scenario.ActionPause, scenario.ActionIsolate,
		scenario.ActionIsolateInbound, scenario.ActionIsolatePeers, scenario.ActionThrottle, scenario.ActionDrain)
	target := drawOne(random, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU,
		scenario.TargetRandomSFU, scenario.TargetStandbyOfBusiest, scenario.TargetStandbyOfBusiest, scenario.TargetBusiestGateway,
		scenario.TargetRandomGateway, scenario.TargetStoreLeader, scenario.TargetRandomStore, scenario.TargetAllStores,
		scenario.TargetRandomZone, scenario.TargetRandomClient, scenario.TargetRandomClient)
	if o.IsExtended && random.IntN(3) == 0 {
		action = drawOne(random, scenario.ActionWipe, scenario.ActionRollback, scenario.ActionPartition,
			scenario.ActionIsolateClients, scenario.ActionIsolateClientsOutbound)
	}
	// Only store members have disks. A zone may hold every disk and every node, whose joint loss no promise covers.
	if action == scenario.ActionWipe || action == scenario.ActionRollback {
		target = drawOne(random, scenario.TargetStoreLeader, scenario.TargetRandomStore, scenario.TargetAllStores)
	}
	if target == scenario.TargetRandomClient {
		action = drawOne(random, scenario.ActionIsolate, scenario.ActionRebind)
	}
	// Lengths near the suspicion timeout make a node return while it is being replaced.
	length := 10*time.Millisecond + drawDuration(random, drawOne(random, 800*time.Millisecond, 3*time.Second, maxFaultLength))
	return fmt.Sprintf("{at: %s, action: %s, target: %q, count: %d, recover_after: %s}", at, action, target, drawOne(random, 1, 1, 1, 1, 2), length)
}
