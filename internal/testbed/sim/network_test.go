package sim

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const (
	fixedLink    = `{rtt: 20ms, down: {rate: 3Mbps}, up: {rate: 1Mbps}}`
	threeRegions = `regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}`
)

func buildReport(t *testing.T, text string) *report.Report {
	t.Helper()
	return report.Build(runScenario(t, text, Options{}), report.Driver{Name: "sim"})
}

func checkRange[T float64 | time.Duration](t *testing.T, name string, actual, low, high T) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s: expected %v to %v, actual %v", name, low, high, actual)
	}
}

// findLatestFirstMedia returns when the last participant first received media.
func findLatestFirstMedia(t *testing.T, run *checker.Run) (latest time.Duration) {
	t.Helper()
	for _, record := range run.Records {
		if len(record.Paths) == 0 {
			t.Fatalf("participant %d received no media", record.Index)
		}
		latest = max(latest, record.Paths[0].At)
	}
	return latest
}

// newIdleCluster is newIdleSimulation for the given keys of the cluster section.
func newIdleCluster(t *testing.T, clusterKeys string) *simulation {
	t.Helper()
	s, err := newSimulation(buildPlan(t, `{duration: 1s, cluster: {`+clusterKeys+`}, links: {a: `+fixedLink+`},
rooms: [{size: 1, links: a}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.scheduler.RunUntil(startTime)
	return s
}

// measureMessages returns the sorted one-way delays of 1,000 messages on a connection, sent 20 ms apart.
func measureMessages(t *testing.T, s *simulation, source, destination string) (delays []time.Duration) {
	t.Helper()
	const messageCount = 1000
	connection := s.connect(newServerRoute(s.processesByName[source], s.processesByName[destination]), 0, func(*socket) {})
	for range messageCount {
		s.scheduler.RunFor(20 * time.Millisecond)
		sendTime := s.scheduler.Now()
		connection.send(0, func() { delays = append(delays, s.scheduler.Now().Sub(sendTime)) })
	}
	if s.scheduler.RunFor(time.Minute); len(delays) != messageCount {
		t.Fatalf("expected %d messages, actual %d", messageCount, len(delays))
	}
	slices.Sort(delays)
	return delays
}

// measureWrite returns how long a write of a gateway takes, retries included, or 0 if none succeeds within 10 s.
func measureWrite(s *simulation, gatewayName string) (latency time.Duration) {
	instance, start := s.processesByName[gatewayName].instance, s.scheduler.Now()
	client, isOver := &storeClient{cluster: s.store, instance: instance, isSearching: true}, false
	var write func()
	write = func() {
		client.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "test"}}}, func(_ store.Result, err error) {
			if err == nil {
				latency = s.scheduler.Now().Sub(start)
			} else if !isOver {
				write()
			}
		})
	}
	instance.handleInput(write)
	s.scheduler.RunFor(10 * time.Second)
	isOver = true
	return latency
}

func TestDistanceDelaysMessagesBetweenServers(t *testing.T) {
	s := newIdleCluster(t, threeRegions+", zone_rtt: 30ms")
	for destination, expected := range map[string]time.Duration{
		"sfu-0": 0, "sfu-1": 15 * time.Millisecond, "sfu-2": 45 * time.Millisecond, "sfu-4": 100 * time.Millisecond,
	} {
		delays := measureMessages(t, s, "gateway-0", destination)
		checkRange(t, "shortest delay to "+destination, delays[0], expected, expected+maxLatency)
		checkRange(t, "longest delay to "+destination, delays[999], expected, expected+maxLatency)
	}
}

// A loss delays its message, and those of the next round trip, until a fast retransmission.
func TestLossDelaysMessagesBetweenServers(t *testing.T) {
	const oneWay = 45 * time.Millisecond
	s := newIdleCluster(t, threeRegions+", region_loss: 2%")
	delays := measureMessages(t, s, "gateway-0", "sfu-2")
	checkRange(t, "median between regions", delays[500], oneWay, oneWay+maxLatency)
	checkRange(t, "p99 between regions", delays[990], 3*oneWay, 6*oneWay)
	checkRange(t, "maximum in a region", measureMessages(t, s, "gateway-0", "sfu-1")[999], 0, maxLatency)

	if err := s.ApplyFault("gateway-0", scenario.Fault{Action: scenario.ActionPacketLoss, Share: 0.25}); err != nil {
		t.Fatal(err)
	}
	checkRange(t, "p90 from the lossy server", measureMessages(t, s, "gateway-0", "sfu-1")[900],
		20*time.Millisecond, time.Second)
	checkRange(t, "maximum to the lossy server", measureMessages(t, s, "sfu-1", "gateway-0")[999], 0, maxLatency)
}

func TestStoreWriteWaitsForQuorumAcrossRegions(t *testing.T) {
	s := newIdleCluster(t, threeRegions)
	s.store.leader = s.processesByName["store-0"]
	// The leader in us needs the answer of one member in eu.
	for gateway, expected := range map[string]time.Duration{"gateway-0": 90 * time.Millisecond, "gateway-2": 290 * time.Millisecond} {
		checkRange(t, "write of "+gateway, measureWrite(s, gateway), expected, expected+maxCommitLatency+maxLatency)
	}
}

func TestStoreServesOnlyTheSideWithAMajority(t *testing.T) {
	for _, test := range []struct {
		clusterKeys, cutRegion string
		expected               []bool
	}{
		{threeRegions, "us", []bool{false, true, true}},
		{threeRegions, "in", []bool{true, true, false}},
		{"regions: {us: 1, eu: 1}, region_rtt: {us-eu: 90ms}", "us", []bool{true, false}},
	} {
		s := newIdleCluster(t, test.clusterKeys)
		s.store.leader = s.processesByName["store-3"]
		for _, process := range s.ListProcesses() {
			if process.Region == test.cutRegion {
				fault := scenario.Fault{Action: scenario.ActionPartition, Target: scenario.Target("region:" + test.cutRegion)}
				if err := s.ApplyFault(process.Name, fault); err != nil {
					t.Fatal(err)
				}
			}
		}
		for index, expected := range test.expected {
			if latency := measureWrite(s, fmt.Sprint("gateway-", index)); (latency > 0) != expected {
				t.Errorf("%s without %s: write in region %d: expected success %t, actual latency %s",
					test.clusterKeys, test.cutRegion, index, expected, latency)
			}
		}
	}
}

// The only node is in us. Each link profile has the clients of one region.
const remoteNodeScenario = `{duration: 10s, cluster: {regions: {us: 1, in: 0}, region_rtt: {us-in: 200ms}, region_loss: %s},
links: {us: ` + fixedLink + `, in: ` + fixedLink + `},
rooms: [{size: 2, links: us, regions: us, join: {over: 1s}}, {size: 2, links: in, regions: in, join: {over: 1s}}]}`

func TestRegionDelayAndLossApplyOnlyToRemoteClients(t *testing.T) {
	t.Parallel()
	links := buildReport(t, fmt.Sprintf(remoteNodeScenario, "0%")).Links
	checkRange(t, "delay p95 in us, ms", *links["us"].DelayP95Millis, 20, 100)
	checkRange(t, "delay p95 in in, ms", *links["in"].DelayP95Millis, 220, 300)
	links = buildReport(t, fmt.Sprintf(remoteNodeScenario, "15%")).Links
	checkRange(t, "stall in us", *links["us"].VideoStallMean, 0, 0.01)
	checkRange(t, "stall in in", *links["in"].VideoStallMean, 0.1, 1)
}

func TestClientsTryTheGatewaysOfTheirRegionFirst(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	runScenario(t, `{duration: 12s, cluster: {`+threeRegions+`}, links: {a: `+fixedLink+`},
rooms: [{name: a, size: 1, links: a, regions: in, signalling_only: true, join: {start: 2s, over: 0s}}],
faults: [{at: 1s, action: kill, target: "region:in"}]}`, Options{Log: &log, TracedRoom: "a-0"})
	var actual []string
	for line := range strings.Lines(log.String()) {
		if _, gateway, isDial := strings.Cut(strings.TrimSpace(line), " dials "); isDial {
			actual = append(actual, gateway)
		}
	}
	if expected := []string{"gateway-2", "gateway-5", "gateway-1"}; !slices.Equal(actual, expected) {
		t.Errorf("dialled gateways: expected %v, actual %v", expected, actual)
	}
}

// The cluster has one node, so that no call can leave it.
const grayNodeScenario = `{duration: 12s, cluster: {sfu_nodes: 1}, links: {a: ` + fixedLink + `},
rooms: [{size: 3, links: a, join: {over: 1s}}], faults: [{at: 4s, target: "sfu:busiest", recover_after: 4s, %s}]}`

func TestPacketLossDropsItsShareOfMediaUntilRecovery(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 20s, cluster: {sfu_nodes: 1}, links: {a: `+fixedLink+`},
rooms: [{size: 3, links: a, join: {over: 1s}}],
faults: [{at: 4s, target: "sfu:busiest", recover_after: 9s, action: packet-loss, share: 70%}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	// The clients' transport feedback shows the loss before any repair.
	var reportedCounts, lostCounts [4]float64
	for index, at := range []time.Duration{7 * time.Second, 13 * time.Second, 16 * time.Second, 19 * time.Second} {
		s.scheduler.RunAfter(at, func() {
			for _, worker := range s.nodes[0].instance.node.GetStatus().Workers {
				reportedCounts[index] += float64(worker.Forwarding.ReportedPackets)
				lostCounts[index] += float64(worker.Forwarding.LostPackets)
			}
		})
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkRange(t, "loss in the fault", (lostCounts[1]-lostCounts[0])/(reportedCounts[1]-reportedCounts[0]), 0.65, 0.75)
	checkRange(t, "loss after the fault", (lostCounts[3]-lostCounts[2])/(reportedCounts[3]-reportedCounts[2]), 0, 0)
	result := report.Build(run, report.Driver{Name: "sim"})
	if result.Checks.UnobservedPackets > 0 || result.Violations["decodability"] > 0 {
		t.Errorf("expected that the checker sees every packet, actual %+v and %v", result.Checks, result.ViolationMessages)
	}
}

func TestRateLimitCapsMediaInBothDirections(t *testing.T) {
	t.Parallel()
	const limit = 600 * bwe.Kbps
	s, err := newSimulation(buildPlan(t, fmt.Sprintf(grayNodeScenario, "action: rate-limit, rate: 600kbps")), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var inbound, outbound impairment
	s.scheduler.RunEvery(s.window, func() {
		device := &s.nodes[0].device
		inbound.dropProbability = max(inbound.dropProbability, device.inbound.dropProbability)
		outbound.dropProbability = max(outbound.dropProbability, device.outbound.dropProbability)
	})
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if inbound.dropProbability == 0 || outbound.dropProbability == 0 || s.nodes[0].device.rateLimit != 0 {
		t.Errorf("expected that both queues overflow at %d bps until the recovery, actual %+v, %+v and %+v",
			limit, inbound, outbound, s.nodes[0].device)
	}
	limited := report.Build(run, report.Driver{Name: "sim"})
	unlimited := buildReport(t, fmt.Sprintf(grayNodeScenario, "action: rate-limit, rate: 1Gbps"))
	checkRange(t, "relative quality", *limited.Links["a"].QualityMean / *unlimited.Links["a"].QualityMean, 0.1, 0.7)
	if count := limited.Violations["decodability"]; count > 0 {
		t.Errorf("expected that the queues keep the order of packets, actual %v", limited.ViolationMessages)
	}
}

func TestAudienceReceivesWithoutTheRightToPublish(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	run := runScenario(t, `{duration: 8s, links: {a: `+fixedLink+`},
rooms: [{name: a, size: 4, audience: 3, links: a, join: {over: 1s}}]}`, Options{Log: &log, TracedRoom: "a-0"})
	if expected := `{"publish":false,"subscribe":true,"data":false}`; !strings.Contains(log.String(), expected) {
		t.Errorf("no session has the rights %s", expected)
	}
	result := report.Build(run, report.Driver{Name: "sim"})
	if err := result.GetError(); err != nil {
		t.Error(err)
	}
	// The one speaker receives nothing, so these are the audience's figures.
	checkRange(t, "audio loss", *result.AudioLoss.Mean, 0, 0.01)
	checkRange(t, "quality", *result.Links["a"].QualityMean, 0.5, 1)
	publisherCount := 0
	for _, member := range run.FinalRosters[0].Members {
		if member.Publishing != (protocol.Publishing{}) {
			publisherCount++
		}
	}
	if memberCount := len(run.FinalRosters[0].Members); memberCount != 4 || publisherCount != 1 {
		t.Errorf("expected 4 members and 1 publisher, actual %d and %d", memberCount, publisherCount)
	}
}

func TestRegionalResultIsIndependentOfThreadCount(t *testing.T) {
	t.Parallel()
	const text = `{duration: 8s, cluster: {` + threeRegions + `, region_loss: 1%, zone_rtt: 3ms, node_cores: 2},
links: {a: ` + fixedLink + `}, rooms: [{count: 6, size: 2, cameras: 1, spanning: 50%, links: a, join: {over: 1s}}],
faults: [{at: 3s, action: rate-limit, rate: 500kbps, target: "region:us", recover_after: 1s},
  {at: 3s, action: packet-loss, share: 20%, target: "region:eu"}, {at: 5s, action: throttle, target: "region:us"}]}`
	if !reflect.DeepEqual(runScenario(t, text, Options{ThreadCount: 1}), runScenario(t, text, Options{ThreadCount: 2})) {
		t.Error("1 and 2 threads gave different records")
	}
}

// The test checks the simulator, so it accepts broken promises.
func TestEachActionAppliesToARegionAndEnds(t *testing.T) {
	for _, action := range []string{
		"kill", "crash", "wipe", "rollback", "drain", "pause", "throttle", "isolate", "isolate-inbound", "isolate-peers",
		"isolate-clients", "isolate-clients-outbound", "partition", "packet-loss, share: 100%", "rate-limit, rate: 20kbps",
	} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			run := runScenario(t, `{duration: 20s, cluster: {regions: {us: 0, eu: 2}, region_rtt: {us-eu: 90ms}, node_cores: 1},
links: {a: `+fixedLink+`}, faults: [{at: 2s, action: `+action+`, target: "region:eu", recover_after: 2s}],
rooms: [{size: 2, links: a, regions: us, join: {start: 2100ms, over: 0s}}]}`, Options{})
			expected := []string{"gateway-1", "gateway-3", "sfu-0", "sfu-1", "store-1", "store-3"}
			if actual := slices.Sorted(slices.Values(run.Faults[0].Nodes)); !slices.Equal(actual, expected) {
				t.Errorf("processes of the fault: expected %v, actual %v", expected, actual)
			}
			// Every node has the fault. Without one, media arrives within 1 s of the join.
			checkRange(t, "first media", findLatestFirstMedia(t, run), 3100*time.Millisecond, 15*time.Second)
		})
	}
}
