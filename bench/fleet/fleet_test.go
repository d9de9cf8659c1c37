package main

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func loadRehearsal(t *testing.T) *scenario.Plan {
	loaded, err := scenario.Load("rehearsal.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := loaded.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestPlanLeavesTheWorstMachinesSpare(t *testing.T) {
	probes := []probe{
		{Host: "store", Role: roleStore, Region: "us"}, {Host: "gateway", Role: roleGateway, Region: "us"},
		{Host: "stolen", Role: roleGenerator, StolenShare: 0.3}, {Host: "delayed", Role: roleGenerator, EchoDelay: time.Second},
		{Host: "generator", Role: roleGenerator, StolenShare: 0.02, EchoDelay: 20 * time.Millisecond},
		{Host: "large", Role: roleNode, Region: "us", Cores: 8, StolenShare: 0.1},
	}
	for index, region := range []string{"eu", "eu", "us", "us", "us", "us"} {
		probes = append(probes, probe{Host: fmt.Sprint(region, index), Role: roleNode, Region: region, Cores: 2, StolenShare: float64(index) / 100})
	}
	plan := loadRehearsal(t)
	machines, err := selectMachines(plan, probes, 1, 550)
	var hosts []string
	for _, machine := range machines {
		hosts = append(hosts, machine.Host)
	}
	if expected := "store gateway large us2 us3 us4 eu0 eu1 generator"; err != nil || strings.Join(hosts, " ") != expected {
		t.Fatalf("machines: expected %s, actual %v, %v", expected, hosts, err)
	}
	faults, err := assignFaults(plan, machines)
	if err != nil || faults[0].Hosts[0] != "large" || faults[2].Hosts[0] == "large" || !slices.Equal(faults[4].Hosts, []string{"eu0", "eu1"}) {
		t.Errorf("expected faults of the large node, of another, and of eu0 and eu1, actual %+v, %v", faults, err)
	}
	if _, err := selectMachines(plan, probes, 1, 10); err == nil {
		t.Error("expected an error for too few generators, actual none")
	}
}

func TestEchoDelayIgnoresDistanceAndOneBadPeer(t *testing.T) {
	const millisecond = time.Millisecond
	distant, lossy := []time.Duration{200 * millisecond, 203 * millisecond}, []time.Duration{millisecond, 0}
	if actual := summarizeEchoes([][]time.Duration{distant, lossy, distant}); actual != 3*millisecond {
		t.Errorf("one lossy peer: expected 3ms, actual %s", actual)
	}
	if actual := summarizeEchoes([][]time.Duration{lossy, lossy, {0, 0}}); actual != echoTimeout {
		t.Errorf("loss to all peers: expected %s, actual %s", echoTimeout, actual)
	}
}

func TestTakeoversAreTimedFromTheirOwnersFault(t *testing.T) {
	l := &layout{Faults: []fault{{Fault: scenario.Fault{At: time.Minute, RecoverAfter: 10 * time.Second}}}}
	failed := &machineResult{probe: probe{Address: netip.MustParseAddr("192.0.2.1")}}
	failed.Faults = []appliedFault{{Time: time.Date(2027, 1, 1, 9, 0, 0, 0, time.UTC)}}
	var text strings.Builder
	for _, line := range [][3]string{
		{"00.5", messageTakeover, "claimed"}, {"00.6", messageTakeover, "unclaimed"}, {"00.8", messageClaim, "claimed"},
		{"06", messageRecovery, "recovered"}, {"20", messageTakeover, "needless"},
	} {
		fmt.Fprintf(&text, `{"time":"2027-01-01T09:00:%sZ","msg":%q,"room":%q,"epoch":2,"previousOwner":"192.0.2.1:7891"}`+"\n", line[0], line[1], line[2])
	}
	heir := &machineResult{log: parseLog([]byte(text.String()))}
	groups := groupTakeovers(l, []*machineResult{failed, heir})
	expected := []takeover{
		{heir, 500 * time.Millisecond, 800 * time.Millisecond, true, false}, {heir, 600 * time.Millisecond, 0, false, false},
		{heir, 6 * time.Second, 6 * time.Second, true, true},
	}
	if !slices.Equal(groups[0], expected) || len(groups[noFault]) != 1 {
		t.Errorf("expected %v and one without a fault, actual %v", expected, groups)
	}
}
