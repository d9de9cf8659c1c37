package control_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var errWebhookStatus = errors.New("application answered with an error status")

func failEveryWebhook(outbox.Event) (isRetryable bool, err error) { return true, errWebhookStatus }

func describeEvent(event outbox.Event) string {
	return fmt.Sprint(event.RosterVersion, " ", event.Kind)
}

// listUniqueEvents describes the first delivery of each event of the room, and checks that its repetitions equal it.
func listUniqueEvents(t *testing.T, c *cluster) (descriptions []string) {
	t.Helper()
	byID := map[string]outbox.Event{}
	for _, event := range c.Events {
		// The store has no record of a call, so a repetition lacks it once every node with a copy has restarted.
		if event.Call == nil {
			event.Call = byID[event.ID].Call
		}
		if first, isRepeated := byID[event.ID]; isRepeated && !reflect.DeepEqual(first, event) {
			t.Fatalf("event %+v was repeated as %+v", first, event)
		} else if !isRepeated && event.Room == room {
			descriptions = append(descriptions, describeEvent(event))
		}
		byID[event.ID] = event
	}
	return descriptions
}

// listExpectedEvents describes the events of the room's whole history, which must still be in the log.
func listExpectedEvents(c *cluster) (descriptions []string) {
	memberCount, isReplacing := 0, false
	for _, change := range c.ReadRoster(room).Changes {
		kinds := []string{"member-updated"}
		switch change.Kind {
		case protocol.ChangeJoin:
			kinds = []string{"member-joined"}
			if memberCount++; memberCount == 1 && !isReplacing {
				kinds = []string{"room-started", "member-joined"}
			}
		case protocol.ChangeLeave:
			kinds = []string{"member-left"}
			if memberCount--; memberCount == 0 && change.Reason != protocol.LeaveReplaced {
				kinds = append(kinds, "room-ended")
			}
		}
		isReplacing = change.Reason == protocol.LeaveReplaced
		for _, kind := range kinds {
			descriptions = append(descriptions, fmt.Sprint(change.Version, " ", kind))
		}
	}
	return descriptions
}

func checkUniqueEvents(t *testing.T, c *cluster, expected []string) {
	t.Helper()
	if actual := listUniqueEvents(t, c); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("events are %q, expected %q", actual, expected)
	}
}

func drainAndKill(c *cluster, node *process) {
	isDrained := false
	node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
	c.WaitUntil(21*time.Second, "the drain ends", func() bool { return isDrained })
	node.Kill()
}

func TestEventsOfEndedRoomSurviveItsOwner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		applyFault func(*cluster, *process)
		maxDelay   time.Duration
	}{
		"no fault": {func(c *cluster, _ *process) { c.Loop.RunFor(289 * time.Second) }, 16 * time.Second},
		"drain":    {drainAndKill, 2 * time.Second},
		"kill":     {func(_ *cluster, owner *process) { owner.Kill() }, 2 * time.Second},
		"hang":     {func(_ *cluster, owner *process) { owner.SetPaused(true) }, 200 * time.Second},
		"every node crashes": {func(c *cluster, _ *process) {
			for _, node := range c.Nodes {
				node.Restart()
			}
		}, 130 * time.Second},
		"the only node drains": {func(c *cluster, owner *process) {
			for _, standby := range c.ListStandbys(room) {
				standby.Kill()
			}
			drainAndKill(c, owner)
			owner.Restart()
		}, 200 * time.Second},
		"takeovers outlast the log's retention": {func(c *cluster, _ *process) {
			for range 3 {
				c.Loop.RunFor(roster.Retention * 2 / 5)
				owner, _ := c.GetRoles(room)
				drainAndKill(c, owner)
				owner.Restart()
			}
		}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			c.GetWebhookFailure = failEveryWebhook
			for _, member := range c.StartRoom(room, 2) {
				member.Leave()
			}
			c.Loop.RunFor(7 * time.Second)
			expected := listExpectedEvents(c)
			owner, _ := c.GetRoles(room)
			test.applyFault(c, owner)
			c.GetWebhookFailure = nil
			t.Log(c.WaitUntil(test.maxDelay, "6 events arrive", func() bool { return len(c.Events) >= 6 }))
			c.Loop.RunFor(70 * time.Second)
			checkUniqueEvents(t, c, expected)
			if len(c.Events) != 6 || len(c.ListOwners(room)) > 0 {
				t.Errorf("%d deliveries and %d owners, expected 6 and 0", len(c.Events), len(c.ListOwners(room)))
			}
		})
	}
}

func TestDrainRepeatsNoDeliveredEvent(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)[0].Leave()
	c.Loop.RunFor(100 * time.Millisecond)
	owner, _ := c.GetRoles(room)
	drainAndKill(c, owner)
	c.Loop.RunFor(time.Second)
	if expected := listExpectedEvents(c); len(c.Events) != len(expected) {
		t.Errorf("deliveries are %+v, expected one of each of %q", c.Events, expected)
	}
}

// startRoomWithoutProgress returns a room whose standby has webhooks, and whose owner has none configured.
func startRoomWithoutProgress(t *testing.T) (c *cluster, owner *process, clients []*client) {
	c = controltest.New(t, controltest.Options{NodeCount: 1})
	owner = c.Nodes[0]
	owner.HasNoWebhooks = true
	owner.Restart()
	c.Loop.RunFor(time.Second)
	clients = []*client{c.NewClient(room).Start(), c.NewClient(room).Start()}
	checkAllAttached(t, c, 5*time.Second, clients)
	c.AddNode()
	c.Loop.RunFor(10 * time.Second)
	return c, owner, clients
}

func TestNewOwnerRepeatsNoWriteThatAnOwnerWithoutProgressSawAfterTheHandover(t *testing.T) {
	t.Parallel()
	c, owner, clients := startRoomWithoutProgress(t)
	version := c.ReadRoster(room).Version
	c.GetExtraDelay = func(source, target *process) time.Duration {
		if source == owner && target.Node != nil {
			return 50 * time.Millisecond
		}
		return 0
	}
	c.ObserveEnvelope = func(_, standby *process, envelope *wire.Envelope) {
		if envelope.Replication != nil && envelope.Replication.IsHandover {
			c.ObserveEnvelope, standby.IsStoreBlocked = nil, true
			c.Loop.RunAfter(time.Millisecond, func() { clients[0].Publish(protocol.Publishing{Screen: true}) })
			c.Loop.RunAfter(200*time.Millisecond, func() { standby.IsStoreBlocked = false })
		}
	}
	drainAndKill(c, owner)
	c.Loop.RunFor(5 * time.Second)
	if actual := c.ReadRoster(room).Version; actual != version+1 || len(c.Events) != 0 {
		t.Fatalf("the version is %d with the events %+v, expected %d and none", actual, c.Events, version+1)
	}
}

func TestDrainDeliversToSlowReceiverBeforeItMovesTheRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.WebhookDelay = 300 * time.Millisecond
	c.StartRoom(room, 11)
	owner, _ := c.GetRoles(room)
	drainAndKill(c, owner)
	if expected, actual := uint64(len(listExpectedEvents(c))), owner.Node.GetStatus().EventCounters.Delivered; actual != expected {
		t.Errorf("the drained node delivered %d events, expected %d", actual, expected)
	}
}

func TestEventsArriveAfterLongStoreOutage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	expected := listExpectedEvents(c)
	version := c.ReadRoster(room).Version + 1
	c.IsStoreDown, c.GetWebhookFailure = true, failEveryWebhook
	member.Leave()
	c.Loop.RunFor(roster.Retention + time.Minute)
	c.IsStoreDown = false
	// The next owner finds the leave in the log, although it was staged over roster.Retention ago.
	c.Loop.RunFor(2 * time.Minute)
	owner, _ := c.GetRoles(room)
	drainAndKill(c, owner)
	c.GetWebhookFailure = nil
	c.Loop.RunFor(20 * time.Second)
	checkUniqueEvents(t, c, append(expected, fmt.Sprint(version, " member-left"), fmt.Sprint(version, " room-ended")))
}

func TestBacklogOfOneRoomIsKeptAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	const otherRoomCount, memberCount, updateCount = 20, 50, 100
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	c.GetWebhookFailure = func(event outbox.Event) (bool, error) {
		if event.Room == room {
			return failEveryWebhook(event)
		}
		return false, nil
	}
	startMember := func(name string) *client {
		member := c.NewClient(name)
		member.Join.IsSignallingOnly = true
		return member.Start()
	}
	var members []*client
	for range memberCount {
		members = append(members, startMember(room))
	}
	for index := range updateCount {
		c.Loop.RunFor(300 * time.Millisecond)
		for _, member := range members {
			member.Publish(protocol.Publishing{Screen: index%2 == 0})
		}
	}
	for index := range otherRoomCount {
		startMember(fmt.Sprint("other-", index))
	}
	c.WaitUntil(time.Second, "the other rooms' events arrive", func() bool { return len(c.Events) == 2*otherRoomCount })
	c.GetWebhookFailure = nil
	c.Loop.RunFor(30 * time.Second)
	expected := listExpectedEvents(c)
	if len(expected) <= memberCount*updateCount {
		t.Fatalf("%d events were committed, expected over %d", len(expected), memberCount*updateCount)
	}
	checkUniqueEvents(t, c, expected)
}

func TestFailedEventIsDroppedAlone(t *testing.T) {
	t.Parallel()
	for _, isRetryable := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		var attempts []outbox.Event
		c.GetWebhookFailure = func(event outbox.Event) (bool, error) {
			if event.Kind != outbox.EventRoomStarted {
				return false, nil
			}
			attempts = append(attempts, event)
			return isRetryable, errWebhookStatus
		}
		c.StartRoom(room, 2)
		expected := listExpectedEvents(c)[1:]
		c.Loop.RunFor(61 * time.Minute)
		checkUniqueEvents(t, c, expected)
		if isRetryable != (len(attempts) > 1) || attempts[0].ID != attempts[len(attempts)-1].ID {
			t.Errorf("isRetryable %t: attempts are %+v", isRetryable, attempts)
		}
		owner, _ := c.GetRoles(room)
		if expected, actual := (outbox.Counters{Delivered: 2, Dropped: 1}), owner.Node.GetStatus().EventCounters; actual != expected {
			t.Errorf("counters: expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestEveryChangeIsDeliveredThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := controltest.New(t, controltest.Options{NodeCount: 4, Seed: seed})
			clients := c.StartRoom(room, 1)
			for range 40 {
				switch owners := c.ListOwners(room); random.IntN(8) {
				case 0, 1:
					clients = append(clients, c.NewClient(room).Start())
				case 2:
					for _, member := range clients {
						member.Leave()
					}
				case 3:
					c.GetWebhookFailure = failEveryWebhook
				case 4:
					c.GetWebhookFailure = nil
				case 5:
					for _, owner := range owners {
						drainAndKill(c, owner)
					}
					fallthrough
				default:
					for _, owner := range owners {
						owner.Restart()
					}
				}
				c.Loop.RunFor(time.Duration(random.ExpFloat64() * float64(300*time.Millisecond)))
			}
			c.GetWebhookFailure = nil
			c.Loop.RunFor(130 * time.Second)
			checkUniqueEvents(t, c, listExpectedEvents(c))
		})
	}
}
