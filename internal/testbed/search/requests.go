package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The indexes within scenario.StreamSearch. Each part of a schedule has its own, so that an option adds to a seed's
// schedule and changes none of its other draws.
const (
	baseStreamIndex = iota
	clientStreamIndex
	requestStreamIndex
	cpuStreamIndex
	sectionStreamIndex
	regionStreamIndex
	blockStreamIndex
	audienceStreamIndex
)

// addKey inserts a key and its value into a YAML mapping.
func addKey(mapping, key, value string) string {
	return fmt.Sprintf("%s, %s: %s}", strings.TrimSuffix(mapping, "}"), key, value)
}

// drawEarlierClients gives some rooms members without the fallback stream, as the SDKs of earlier releases are.
func (s *Schedule) drawEarlierClients(random *rand.Rand) {
	for index, room := range s.Rooms {
		if share := drawOne(random, "", "", "50%", "100%"); share != "" {
			s.Rooms[index] = addKey(room, "without_fallback", share)
		}
	}
}

// drawBlocks replaces the mutes of half of the rooms by blocks, which take the path of every command that sets state.
func (s *Schedule) drawBlocks(random *rand.Rand) {
	for index, room := range s.Rooms {
		if random.IntN(2) == 0 {
			s.Rooms[index] = strings.ReplaceAll(room, "operation: "+string(scenario.OperationMute), "operation: "+string(scenario.OperationBlock))
		}
	}
}

// drawRequests adds data messages, resumes, and requests to the server API around the start of a fault. A further
// fault usually separates a node from the store, sometimes with its clients, so that a stale node can answer them.
func (s *Schedule) drawRequests(random *rand.Rand, faultTimes []time.Duration) {
	var cutoff string
	for range drawOne(random, 0, 1, 1, 1, 2) {
		at := 2*time.Second + drawDuration(random, activeTime-2*time.Second)
		length := 2*time.Second + drawDuration(random, maxFaultLength-2*time.Second)
		target := drawOne(random, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU,
			scenario.TargetStandbyOfBusiest, scenario.TargetRandomZone, scenario.TargetRandomZone)
		action := drawOne(random, scenario.ActionPartition, scenario.ActionPartition, scenario.ActionIsolatePeers)
		s.Faults = append(s.Faults, fmt.Sprintf("{at: %s, action: %s, target: %q, count: %d, recover_after: %s}",
			at, action, target, drawOne(random, 1, 1, 2), length))
		faultTimes = append(faultTimes, at, at, at)
		// A later cutoff leaves the clients with a standby that has taken them over.
		delay := drawOne(random, 0, 0, drawDuration(random, 1500*time.Millisecond))
		cutoff = fmt.Sprintf("cutoff: {at: %s, recover_after: %s, members: %d, keeps_gateway: %t}, ",
			at+delay, length-delay, drawOne(random, 1, 2, 2, 6), random.IntN(2) == 0)
	}
	for index, room := range s.Rooms {
		var requests []string
		for range drawOne(random, 0, 1, 1, 2, 3) {
			offset := drawDuration(random, drawOne(random, 200*time.Millisecond, time.Second, 6*time.Second))
			at := max(0, drawOne(random, faultTimes...)+offset-100*time.Millisecond)
			operation := drawOne(random, scenario.OperationMute, scenario.OperationMute,
				scenario.OperationRemove, scenario.OperationRemove, scenario.OperationEnd)
			requests = append(requests, fmt.Sprintf("{at: %s, operation: %s, member: %d}", at, operation, random.IntN(minRoomSize)))
		}
		s.Rooms[index] = addKey(room, "signalling", fmt.Sprintf("{message_interval: %s, message_bytes: %d, %s%srequests: [%s]}",
			drawOne(random, "[100ms, 300ms]", "[300ms, 2s]"), drawOne(random, 20, 20, 20, 3000),
			drawOne(random, "", "resume_interval: [1s, 4s], ", "resume_interval: [3s, 15s], "), drawOne(random, "", cutoff),
			strings.Join(requests, ", ")))
	}
	// The larger messages then exceed the budget, and wait.
	if random.IntN(3) == 0 {
		s.Cluster = addKey(s.Cluster, "data_bytes_per_second", "10000")
	}
}
