package process

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/testbed/report"
)

const emulatedLink = `{rtt: 20ms, down: {rate: 3Mbps}, up: {rate: 1Mbps}}`

// measureEmulation runs a scenario that may break a promise, and returns its report.
// A busy machine only adds delay and loss, so the tests check the bounds that the emulation alone guarantees.
func measureEmulation(t *testing.T, text string) *report.Report {
	t.Helper()
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, "report.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(text), 0o600))
	output, _ := runCommand("load", scenarioPath, "--workers", "1", "--report", reportPath)
	t.Log(output)
	return readReport(t, reportPath)
}

func readReport(t *testing.T, reportPath string) *report.Report {
	t.Helper()
	encoded, err := os.ReadFile(reportPath)
	requireNoError(t, err)
	result := &report.Report{}
	requireNoError(t, json.Unmarshal(encoded, result))
	return result
}

func checkFigure(t *testing.T, name string, actual *float64, low, high float64) {
	t.Helper()
	if actual == nil {
		t.Errorf("%s: expected %g to %g, actual null", name, low, high)
	} else if *actual < low || *actual > high {
		t.Errorf("%s: expected %g to %g, actual %g", name, low, high, *actual)
	}
}

// The only node is in us. Each link profile has the clients of one region.
func TestLoadEmulatesRegions(t *testing.T) {
	t.Parallel()
	result := measureEmulation(t, `{duration: 12s,
cluster: {regions: {us: 1, in: 0}, region_rtt: {us-in: 200ms}, region_loss: 10%},
links: {us: `+emulatedLink+`, in: `+emulatedLink+`},
rooms: [{size: 3, audience: 1, links: us, regions: us, join: {over: 1s}},
{size: 2, links: in, regions: in, join: {over: 1s}}],
faults: [{at: 11s, action: isolate-peers, target: "region:in"}]}`)
	// A frame crosses the distance twice. Package load tests the share of lost packets, whose effect here is random.
	checkFigure(t, "delay p95 in in, ms", result.Links["in"].DelayP95Millis, 220, 10_000)
	checkFigure(t, "longest acknowledgement, ms", result.Joins.AckMaxMillis, 260, 12_000)
	expected := []string{"gateway-2", "gateway-4", "store-2", "store-4"}
	if actual := slices.Sorted(slices.Values(result.Failover.Faults[0].Nodes)); !slices.Equal(actual, expected) {
		t.Errorf("processes of the fault: expected %v, actual %v", expected, actual)
	}
}

// Every server is in us, and the clients are in another region.
func TestLoadEmulatesRegionsOfExistingCluster(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, "report.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(`{duration: 8s, cluster: {regions: {us: 1, in: 0}, region_rtt: {us-in: 200ms}},
links: {in: `+emulatedLink+`}, rooms: [{size: 2, links: in, regions: in, join: {over: 1s}}]}`), 0o600))
	arguments := []string{"load", scenarioPath, "--url", cluster.GatewayURLs[0], "--secrets.token-key-files", cluster.TokenKeyFile, "--region-networks"}
	expectCommandFailure(t, `such as eu=10.2.0.0/16, got "eu=127.0.0.0/8"`, append(arguments, "eu=127.0.0.0/8")...)
	expectCommandFailure(t, "no prefix contains 127.0.0.1, the address of gateway", append(arguments, "us=127.1.0.0/16")...)
	output, _ := runCommand(append(arguments, "us=127.0.0.0/8", "--report", reportPath)...)
	t.Log(output)
	result := readReport(t, reportPath)
	checkFigure(t, "delay p95, ms", result.Links["in"].DelayP95Millis, 220, 10_000)
	checkFigure(t, "longest acknowledgement, ms", result.Joins.AckMaxMillis, 440, 8_000)
}

// Each store member has its own zone, so a commit takes a round trip.
func TestLoadEmulatesZoneRoundTrip(t *testing.T) {
	t.Parallel()
	result := measureEmulation(t, `{duration: 4s, cluster: {sfu_nodes: 1, gateways: 1, zones: 3, zone_rtt: 200ms},
links: {a: `+emulatedLink+`}, rooms: [{size: 2, links: a, signalling_only: true, join: {over: 0s}}]}`)
	checkFigure(t, "acknowledgement p50, ms", result.Joins.AckP50Millis, 260, 4000)
}

// The cluster has one node, so that no call can leave it.
func TestLoadEmulatesGrayFailures(t *testing.T) {
	t.Parallel()
	measureFault := func(t *testing.T, fault string) *report.Report {
		t.Helper()
		return measureEmulation(t, `{duration: 8s, cluster: {sfu_nodes: 1, gateways: 1}, links: {a: `+emulatedLink+`},
rooms: [{size: 2, links: a, join: {over: 0s}}], faults: [{at: 2s, target: "sfu:busiest", `+fault+`}]}`)
	}
	t.Run("packet-loss", func(t *testing.T) {
		t.Parallel()
		// Redundancy and resends repair a varying part of the audio, but no repair carries the video through this loss.
		result := measureFault(t, "action: packet-loss, share: 80%")
		checkFigure(t, "video stall", result.VideoStall.Mean, 0.15, 1)
		checkFigure(t, "quality", result.Links["a"].QualityMean, 0, 0.15)
	})
	t.Run("rate-limit", func(t *testing.T) {
		t.Parallel()
		// Without the limit, each of the two receivers would get 530 kbps.
		checkFigure(t, "quality", measureFault(t, "action: rate-limit, rate: 300kbps").Links["a"].QualityMean, 0, 0.3)
	})
}

func TestLoadLimitsNodeCores(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("cluster.node_cores needs Linux")
	}
	t.Parallel()
	const participantCount, nodeCores = 12, 0.05
	result := measureEmulation(t, `{duration: 12s, cluster: {sfu_nodes: 1, gateways: 1, node_cores: 0.05},
links: {a: `+emulatedLink+`}, rooms: [{size: 12, links: a, join: {over: 0s}}]}`)
	checkFigure(t, "participants per core", result.Cost.ParticipantsPerCore, participantCount/nodeCores/1.1, 1e6)
}

func TestLoadRefusesKeysThatItCannotEmulate(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "token.key")
	requireNoError(t, pki.GenerateSecretFile(keyPath))
	for name, expected := range map[string]string{
		"global-peak": "line 6: cluster.regions", "distant-zones": "line 5: cluster.zone_rtt",
		"cascade": "line 6: cluster.node_cores",
	} {
		// The refusal precedes the parsing of the URL.
		expectCommandFailure(t, expected+": cannot be emulated on an existing cluster",
			"load", "../../scenarios/"+name+".yaml", "--url", "unused", "--secrets.token-key-files", keyPath)
	}
	expectCommandFailure(t, "line 6: cluster.machine: small-vm selects the CPU costs of sim",
		"load", "../../scenarios/cascade.yaml")
	expectCommandFailure(t, "line 6: cluster.regions: gives the node counts",
		"sim", "../../scenarios/global-peak.yaml", "--sfu-nodes", "4")
}
