package harness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// recordingCluster logs the calls of a FaultInjector.
type recordingCluster struct {
	loop  *eventloop.Loop
	calls []string
}

func (c *recordingCluster) ListProcesses() []Process {
	return []Process{
		{Name: "sfu-0", Role: RoleSFU, Zone: "a", ClusterAddress: "0", OwnedRooms: []control.RoomStatus{{ParticipantCount: 7}}},
		{Name: "sfu-1", Role: RoleSFU, Zone: "a", ClusterAddress: "1", OwnedRooms: []control.RoomStatus{
			{ParticipantCount: 2, StandbyAddress: "0"}, {ParticipantCount: 6, StandbyAddress: "2"},
		}},
		{Name: "sfu-2", Role: RoleSFU, Region: "eu", Zone: "a", ClusterAddress: "2"},
		{Name: "gateway-0", Role: RoleGateway, Zone: "a", ConnectionCount: 3},
		{Name: "gateway-1", Role: RoleGateway, Zone: "b", ConnectionCount: 12},
		{Name: "store-0", Role: RoleStore, Region: "eu", Zone: "b"},
		{Name: "store-1", Role: RoleStore, Zone: "b", IsLeader: true},
	}
}

func (c *recordingCluster) ApplyFault(name string, fault scenario.Fault) error {
	c.calls = append(c.calls, fmt.Sprintf("%05dms +%s %s", time.Duration(c.loop.Now()).Milliseconds(), fault.Action, name))
	return nil
}

func (c *recordingCluster) UndoFault(name string, fault scenario.Fault) error {
	c.calls = append(c.calls, fmt.Sprintf("%05dms -%s %s", time.Duration(c.loop.Now()).Milliseconds(), fault.Action, name))
	return nil
}

// runFaults applies faults, a list in YAML, to a recordingCluster.
func runFaults(t *testing.T, faults string) (*recordingCluster, *FaultInjector) {
	t.Helper()
	parsed, err := scenario.Parse([]byte(`{duration: 4s, links: {a: {rtt: 0s, down: {rate: 1Mbps}, up: {rate: 1Mbps}}},
cluster: {regions: {eu: 1}}, rooms: [{size: 1, links: a}], faults: [`+faults+`]}`), "")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	cluster := &recordingCluster{loop: eventloop.New(0)}
	injector := StartFaults(FaultConfig{Loop: cluster.loop, Plan: plan, Cluster: cluster, ReadClock: cluster.loop.Now})
	cluster.loop.RunFor(plan.Duration)
	return cluster, injector
}

func TestFaultRecordsListTheirStoreMembers(t *testing.T) {
	_, injector := runFaults(t, `{at: 1s, action: kill, target: "zone:random"}, {at: 2s, action: kill, target: "store:leader"}`)
	faults, err := injector.GetFaults()
	if err != nil || len(faults) != 2 || len(faults[0].StoreMembers) != 0 || !slices.Equal(faults[1].StoreMembers, []string{"store-1"}) {
		t.Errorf("expected StoreMembers [] and [store-1], actual faults %+v, error %v", faults, err)
	}
}

func TestFaultsHitTheirTargetsOnSchedule(t *testing.T) {
	for _, test := range []struct{ faults, expected string }{
		{`{at: 1s, action: kill, target: "sfu:busiest", every: 2s}`, "01000ms +kill sfu-1, 03000ms +kill sfu-0"},
		{`{at: 1s, action: kill, target: "sfu:busiest", every: 2s, recover_after: 2s}`,
			"01000ms +kill sfu-1, 03000ms +kill sfu-1, 03000ms -kill sfu-1"},
		{`{at: 1s, action: isolate, target: "sfu:standby-of-busiest"}`, "01000ms +isolate sfu-2"},
		{`{at: 1s, action: drain, target: "gateway:busiest"}`, "01000ms +drain gateway-1"},
		{`{at: 1s, action: kill, target: "zone:random"}`, "01000ms +kill gateway-0, 01000ms +kill sfu-0, 01000ms +kill sfu-1, 01000ms +kill sfu-2"},
		{`{at: 1s, action: isolate-peers, target: "region:eu", recover_after: 1s}`,
			"01000ms +partition sfu-2, 01000ms +partition store-0, 02000ms -partition sfu-2, 02000ms -partition store-0"},
		{`{at: 1s, action: throttle, target: "store:leader", recover_after: 750ms}`,
			"01000ms +pause store-1, 01300ms -pause store-1, 01400ms +pause store-1, 01700ms -pause store-1"},
		{`{at: 1s, action: pause, target: "store:leader", recover_after: 2s}, {at: 2s, action: kill, target: "store:all"}`,
			"01000ms +pause store-1, 02000ms +kill store-0, 02000ms +kill store-1, 02000ms -pause store-1"},
	} {
		cluster, _ := runFaults(t, test.faults)
		slices.Sort(cluster.calls)
		if actual := strings.Join(cluster.calls, ", "); actual != test.expected {
			t.Errorf("%s: expected %q, actual %q", test.faults, test.expected, actual)
		}
	}
}
