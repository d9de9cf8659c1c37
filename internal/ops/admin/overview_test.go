package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// runOperation runs an operation on the first gateway, and returns its reply and error.
func runOperation[Body any](
	c *controltest.Cluster, name string, values ...string,
) (body Body, refusal *protocol.Error) {
	isDone := false
	c.Gateways[0].Run(func() {
		operations[name].start(c.Gateways[0].Gateway, values, func(result any, err *protocol.Error) {
			body, _ = result.(Body)
			refusal, isDone = err, true
		})
	})
	c.WaitUntil(10*time.Second, name+" completes", func() bool { return isDone })
	return body, refusal
}

func TestDeadAndDrainedNodesStayListedUntilTheyReturn(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	expectStates := func(expected ...gateway.NodeState) {
		t.Helper()
		var actual []gateway.NodeState
		nodes, _ := runOperation[[]gateway.NodeSummary](c, "nodes")
		for _, node := range nodes {
			actual = append(actual, node.State)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("node states are %v, expected %v", actual, expected)
		}
	}
	c.Nodes[0].Kill()
	if _, err := runOperation[struct{}](c, "drain", c.Nodes[1].Address); err != nil {
		t.Fatal(err)
	}
	c.Loop.RunFor(3 * time.Minute)
	c.Nodes[1].Kill()
	c.Gateways[0].Kill()
	c.Gateways[0].Restart()
	c.Loop.RunFor(time.Second)
	expectStates(gateway.NodeDown, gateway.NodeDrained, gateway.NodeUp)
	c.Nodes[0].Restart()
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = true
	expectStates(gateway.NodeUp, gateway.NodeDrained, gateway.NodeUp)
}

func TestOverviewSaysWhatItDoesNotKnow(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	c.NewClient("standup").Start()
	c.Loop.RunFor(time.Minute)

	c.IsStoreDown = true
	overview, _ := runOperation[Overview](c, "overview")
	if !overview.HasAllRooms || overview.StoreError == "" || *overview.Rooms[0].Protection != (Protection{1, 0}) {
		t.Fatalf("without the store the overview is %+v, expected one unprotected member", overview)
	}
	c.Nodes[0].SetPaused(true)
	overview, _ = runOperation[Overview](c, "overview")
	if overview.HasAllRooms || len(overview.SilentNodes) != 1 {
		t.Fatalf("without the store and the node the overview is %+v, expected it to be incomplete", overview)
	}
	c.IsStoreDown = false
	overview, _ = runOperation[Overview](c, "overview")
	if !overview.HasAllRooms || overview.Rooms[0].MemberCount != 1 || overview.Rooms[0].Protection != nil {
		t.Fatalf("without the node the overview is %+v, expected one member of unknown protection", overview)
	}
}

func TestFindAnswersWithinOneSecondDespiteFaults(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	identity := c.StartRoom("standup", 3)[1].Claims.Identity
	_, standby := c.GetRoles("standup")
	standby.SetPaused(true)
	c.IsStoreDown = true
	startTime := c.Loop.Now()
	result, _ := runOperation[SearchResult](c, "find", strings.ToUpper(identity))
	if duration := c.Loop.Now().Sub(startTime); duration > time.Second {
		t.Errorf("the search took %s, expected at most 1s", duration)
	}
	if result.MatchCount != 1 || result.Matches[0].Identity != identity || result.Matches[0].Room != "standup" ||
		result.IsComplete || !slices.Equal(result.SilentNodes, []string{standby.Address}) {
		t.Errorf("the result is %+v, expected %s, and %s as silent", result, identity, standby.Address)
	}
	for _, text := range []string{" ", "\xff", strings.Repeat("a", protocol.MaxNameBytes+1)} {
		if _, err := runOperation[SearchResult](c, "find", text); err == nil || err.Code != protocol.ErrorBadRequest {
			t.Errorf("text %q yields error %v, expected %s", text, err, protocol.ErrorBadRequest)
		}
	}
}
