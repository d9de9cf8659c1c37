package control_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// reportStall makes each client's record recognizable by a stall of its member ID in percent.
func reportStall(clients ...*controltest.Client) {
	for _, client := range clients {
		playback := &protocol.Playback{VideoMillis: 10_000, StalledMillis: 100 * int64(client.MemberID)}
		client.Send(protocol.ClientMessage{Ping: &protocol.Ping{Playback: playback}})
	}
}

// waitForCall returns the record in the member-left event of client, and checks the figure of reportStall.
func waitForCall(t *testing.T, c *controltest.Cluster, client *controltest.Client) (summary *calls.Summary) {
	t.Helper()
	c.WaitUntil(20*time.Second, "member-left is delivered", func() bool {
		for _, event := range c.Events {
			if event.Kind == outbox.EventMemberLeft && event.Member.ID == client.MemberID {
				summary = event.Call
				return true
			}
		}
		return false
	})
	if summary == nil || summary.Client == nil || *summary.Client.VideoStall != float64(client.MemberID)/100 {
		t.Fatalf("member %d: expected a record with its report, actual %+v", client.MemberID, summary)
	}
	return summary
}

func searchCalls(t *testing.T, c *controltest.Cluster, text string) (matches []calls.Match, silentNodes []string) {
	t.Helper()
	isDone := false
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.SearchCalls(text, func(found []calls.Match, silent []string, err *protocol.Error) {
			if matches, silentNodes, isDone = found, silent, true; err != nil {
				t.Error(err)
			}
		})
	})
	c.WaitUntil(time.Second, "the search ends", func() bool { return isDone })
	return matches, silentNodes
}

func TestRecordOfUndeliveredLeaveSurvivesItsNode(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom("room", 3)
	c.GetWebhookFailure = func(outbox.Event) (bool, error) { return true, errors.New("the receiver is down") }
	reportStall(clients...)
	clients[0].Leave()
	c.Loop.RunFor(200 * time.Millisecond)
	// An update replicates the member, as each replica of a real session does.
	clients[1].Publish(protocol.Publishing{})
	c.Loop.RunFor(200 * time.Millisecond)
	owner, _ := c.GetRoles("room")
	owner.Kill()
	c.GetWebhookFailure = nil
	if summary := waitForCall(t, c, clients[0]); summary.TakeoverCount != 0 || summary.Node != owner.Address {
		t.Errorf("expected a call on %s without a takeover, actual %+v", owner.Address, summary)
	}
	clients[1].Leave()
	if summary := waitForCall(t, c, clients[1]); summary.TakeoverCount != 1 || summary.Node == owner.Address || summary.IsPartial {
		t.Errorf("expected a whole call with one takeover from %s, actual %+v", owner.Address, summary)
	}
	matches, silentNodes := searchCalls(t, c, "USER room")
	if len(matches) != 3 || !matches[0].Call.IsOngoing || matches[1].Call.IsOngoing || fmt.Sprint(silentNodes) != "["+owner.Address+"]" {
		t.Errorf("expected one ongoing and two ended calls without %s, actual %+v without %v", owner.Address, matches, silentNodes)
	}
}

func TestRecordsOfEverySectionReachTheWebhook(t *testing.T) {
	for _, killsHub := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{NodeCount: 5, SectionSize: 2})
		var clients []*controltest.Client
		for range 6 {
			client := c.NewClient("room").Start()
			c.WaitUntil(5*time.Second, "the client has media", func() bool { return client.GetMediaNode() != nil })
			clients = append(clients, client)
		}
		c.Loop.RunFor(2 * time.Second)
		hub, last := clients[0].GetMediaNode(), clients[5]
		node := last.GetMediaNode()
		if matches, _ := searchCalls(t, c, "room"); len(matches) != 6 || node == hub {
			t.Fatalf("expected 6 calls on several nodes, actual %d, and the last on %s", len(matches), node.Address)
		}
		c.GetWebhookFailure = func(outbox.Event) (bool, error) { return true, errors.New("the receiver is down") }
		if !killsHub {
			c.GetWebhookFailure = nil
		}
		reportStall(last)
		last.Leave()
		if c.Loop.RunFor(500 * time.Millisecond); killsHub {
			hub.Kill()
			c.GetWebhookFailure = nil
		}
		if summary := waitForCall(t, c, last); summary.Node != node.Address {
			t.Errorf("killsHub=%t: expected node %s, actual %s", killsHub, node.Address, summary.Node)
		}
	}
}

func TestImpossiblePlaybackReportIsRefusedOrIgnored(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	client := c.StartRoom("room", 1)[0]
	reportStall(client)
	for _, playback := range []protocol.Playback{
		{VideoMillis: 1, StalledMillis: 2}, {AudioMillis: -1}, {CPULimitedMillis: 1 << 62}, {VideoMillis: 1 << 39, StalledMillis: 1 << 39},
	} {
		client.Send(protocol.ClientMessage{Ping: &protocol.Ping{Playback: &playback}})
	}
	client.Leave()
	summary := waitForCall(t, c, client)
	if len(client.Errors) != 3 || !strings.Contains(client.Errors[0].Message, "stalledMs is 2") {
		t.Errorf("expected 3 refusals that name their fields, actual %+v", client.Errors)
	}
	// The model of the workers takes no samples.
	if summary.Cause != calls.CauseUnknown || summary.VideoStall != nil || summary.RTTMillis != nil || summary.Transport != nil || summary.Client.AudioLoss != nil {
		t.Errorf("expected unknown figures, actual %+v", summary)
	}
}
