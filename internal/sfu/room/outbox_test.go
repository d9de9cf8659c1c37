package room_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// listUniqueEvents returns the first delivery of each event, and checks that its repetitions equal it.
func listUniqueEvents(t *testing.T, c *cluster) (descriptions []string) {
	t.Helper()
	byID := map[string]protocol.RoomEvent{}
	for _, event := range c.Events {
		if first, isRepeated := byID[event.ID]; !isRepeated {
			byID[event.ID] = event
			descriptions = append(descriptions, fmt.Sprint(event.RosterVersion, " ", event.Kind))
		} else if !reflect.DeepEqual(first, event) {
			t.Fatalf("event %+v was repeated as %+v", first, event)
		}
	}
	return descriptions
}

func drainAndStop(c *cluster, node *process) {
	isDrained := false
	node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
	c.WaitUntil(21*time.Second, "the drain ends", func() bool { return isDrained })
	node.Kill()
}

func TestEventsOfEndedRoomSurviveReceiverOutage(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault func(*cluster, *process)
		maxDelay   time.Duration
	}{
		"drain": {drainAndStop, 2 * time.Second},
		"kill":  {func(_ *cluster, owner *process) { owner.Kill() }, 2 * time.Second},
		"every node crashes": {
			func(c *cluster, _ *process) {
				for _, node := range c.Nodes {
					node.Restart()
				}
			}, 70 * time.Second,
		},
		"the only node is drained": {
			func(c *cluster, owner *process) {
				for _, standby := range c.ListStandbys(roomName) {
					standby.Kill()
				}
				drainAndStop(c, owner)
				owner.Restart()
			}, 130 * time.Second,
		},
		"outage outlasts the log": {
			func(c *cluster, _ *process) {
				for range 2 {
					c.Loop.RunFor(roster.Retention * 2 / 3)
					drainAndStop(c, c.ListOwners(roomName)[0])
				}
			}, 2 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{HasWebhooks: true})
			c.IsWebhookReceiverDown = true
			for _, member := range c.StartRoom(roomName, 2) {
				member.Leave()
			}
			c.Loop.RunFor(10 * time.Second)
			owner, _ := c.GetRoles(roomName)
			status := owner.Node.GetStatus()
			if status.WebhookBacklogCount != 6 || status.WebhookBacklogAge < 10*time.Second {
				t.Errorf("backlog: %d events for %s, expected 6 for 10s", status.WebhookBacklogCount,
					status.WebhookBacklogAge)
			}
			test.applyFault(c, owner)
			c.IsWebhookReceiverDown = false
			t.Log(c.WaitUntil(test.maxDelay, "the events arrive", func() bool { return len(c.Events) >= 6 }))
			expected := []string{
				"1 room-started", "1 member-joined", "2 member-joined",
				"3 member-left", "4 member-left", "4 room-ended",
			}
			c.Loop.RunFor(70 * time.Second)
			if actual := listUniqueEvents(t, c); !slices.Equal(actual, expected) || len(c.Events) != 6 {
				t.Errorf("%d deliveries of events %q, expected one of each of %q", len(c.Events), actual, expected)
			}
			if len(c.ListOwners(roomName)) > 0 {
				t.Error("the ended room still has an owner")
			}
		})
	}
}

func TestLogKeepsUndeliveredChangesUntilMaxEventAge(t *testing.T) {
	c := controltest.New(t, controltest.Options{HasWebhooks: true, NodeCount: 2, GatewayCount: 1})
	c.IsWebhookReceiverDown = true
	member := c.NewClient(roomName)
	member.Join.IsSignallingOnly = true
	member.Start()
	for _, duration := range []time.Duration{room.MaxEventAge - roster.Retention, roster.Retention + time.Minute} {
		c.Loop.RunFor(duration)
		member.Publish(protocol.Publishing{})
	}
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(roomName)
	if counters := owner.Node.GetStatus().WebhookEvents; counters.Dropped != 2 {
		t.Errorf("counters are %+v, expected the 2 events of the join to be dropped", counters)
	}
	killOwner(c)
	c.IsWebhookReceiverDown = false
	c.Loop.RunFor(5 * time.Second)
	if actual := listUniqueEvents(t, c); !slices.Equal(actual, []string{"2 member-updated", "3 member-updated"}) {
		t.Errorf("events are %q, expected both updates", actual)
	}
}

func TestEveryChangeIsDeliveredThroughRandomFaults(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := controltest.New(t, controltest.Options{HasWebhooks: true, NodeCount: 4, Seed: seed})
		var clients []*client
		for range 40 {
			switch owners := c.ListOwners(roomName); random.IntN(7) {
			case 0, 1:
				clients = append(clients, c.NewClient(roomName).Start())
			case 2:
				for _, member := range clients {
					member.Leave()
				}
			case 3:
				c.IsWebhookReceiverDown = !c.IsWebhookReceiverDown
			case 4:
				for _, owner := range owners {
					drainAndStop(c, owner)
				}
				fallthrough
			default:
				for _, owner := range owners {
					owner.Restart()
				}
			}
			c.Loop.RunFor(time.Duration(random.ExpFloat64() * float64(300*time.Millisecond)))
		}
		c.IsWebhookReceiverDown = false
		c.Loop.RunFor(80 * time.Second)

		var expected []string
		memberCount := 0
		for _, change := range c.ReadRoster(roomName).Changes {
			kinds := []string{"room-started", "member-joined"}[min(1, memberCount):]
			memberCount++
			if change.Kind == protocol.ChangeLeave {
				memberCount -= 2
				kinds = []string{"member-left", "room-ended"}[:2-min(1, memberCount)]
			}
			for _, kind := range kinds {
				expected = append(expected, fmt.Sprint(change.Version, " ", kind))
			}
		}
		if actual := listUniqueEvents(t, c); len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: events are %q, expected %q", seed, actual, expected)
		}
	}
}
