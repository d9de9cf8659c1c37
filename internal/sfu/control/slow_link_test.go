package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// standbyDrops counts the releases of standbys, by room.
type standbyDrops map[string]int

func (d standbyDrops) observeEnvelope(_, _ *process, envelope *wire.Envelope) {
	if message := envelope.Replication; message != nil && message.IsReleased && message.Standby.Address != "" {
		d[message.Room]++
	}
}

// checkHeartbeatDelay fails the test if envelope answers a heartbeat that has taken half of a standby's timeout.
func checkHeartbeatDelay(t *testing.T, c *cluster, envelope *wire.Envelope) {
	t.Helper()
	if reply := envelope.HeartbeatReply; reply != nil && c.Loop.Now().Sub(reply.SendTime) > detector.StandbyTimeout/2 {
		t.Fatalf("a heartbeat took %s, expected at most %s", c.Loop.Now().Sub(reply.SendTime), detector.StandbyTimeout/2)
	}
}

// startAudience returns once room has memberCount members without media.
func startAudience(c *cluster, memberCount int) {
	var clients []*client
	for index := range memberCount {
		member := c.NewClient(room)
		member.Claims.Identity, member.Claims.Name = fmt.Sprintf("employee-%05d@example.com", index), fmt.Sprint("Employee number ", index)
		member.Join.IsSignallingOnly, member.IgnoresRoster = true, true
		clients = append(clients, member.Start())
	}
	c.WaitUntil(20*time.Second, "every member has joined", func() bool { return len(listAdmitted(clients)) == memberCount })
}

func TestSnapshotOfALargeRoomDelaysNoHeartbeatOnASlowLink(t *testing.T) {
	t.Parallel()
	const memberCount = 2000
	c := controltest.New(t, controltest.Options{NodeCount: 5, MaxParticipants: 10 * memberCount})
	calls := startPairs(c, "call-", 20)
	startAudience(c, memberCount)
	c.Loop.RunFor(5 * time.Second)
	_, killed := c.GetRoles(room)
	calls = slices.DeleteFunc(calls, func(member *client) bool { return member.GetMediaNode() == killed })
	drops := standbyDrops{}
	c.NodeLinkRate = 2 * bwe.Mbps
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		drops.observeEnvelope(source, target, envelope)
		checkHeartbeatDelay(t, c, envelope)
	}
	killed.Kill()
	c.Loop.RunFor(15 * time.Second)
	if drops[room] != 1 {
		t.Errorf("the room dropped %d standbys, expected only the killed one", drops[room])
	}
	checkSessionCount(t, calls, 1)

	// The pages must add up to a copy from which the room can be written back.
	expected, standbys := c.ReadRoster(room), c.ListStandbys(room)
	for _, node := range c.Nodes {
		if node != standbys[1] {
			node.Restart()
		}
	}
	loseStore(c, memstore.New())
	c.Loop.RunFor(15 * time.Second)
	if actual := c.ReadRoster(room); !slices.Equal(actual.Members, expected.Members) {
		t.Errorf("the new standby has written back %d members, expected the same %d", len(actual.Members), len(expected.Members))
	}
}

func TestCopyToAFutureStandbyDelaysNoHeartbeatOnASlowLink(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the copy to a node whose grant waits for the store is one message")
	c := controltest.New(t, controltest.Options{NodeCount: 5, MaxParticipants: 5000})
	startAudience(c, 500)
	c.Loop.RunFor(time.Second)
	c.NodeLinkRate, c.IsStoreDown = bwe.Mbps, true
	for _, standby := range c.ListStandbys(room) {
		standby.Kill()
	}
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) { checkHeartbeatDelay(t, c, envelope) }
	c.Loop.RunFor(5 * time.Second)
}

func TestSurgeOnASlowLinkKeepsTheOwnerUpAtItsGateways(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a node's messages to a gateway have no window, so its heartbeat replies wait behind them")
	c := controltest.New(t, controltest.Options{MaxParticipants: 5000})
	c.GatewayLinkRate = 500 * bwe.Kbps
	c.Loop.RunEvery(50*time.Millisecond, func() {
		if count := c.Gateways[0].Gateway.GetStatus().NodeCount; count != len(c.Nodes) {
			t.Fatalf("the gateway has NodeCount %d, expected %d", count, len(c.Nodes))
		}
	})
	startAudience(c, 300)
}

func TestSnapshotsOfManyRoomsDelayNoHeartbeatOnSlowLinks(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4, MaxParticipants: 5000})
	clients := startSurge(c, "", slices.Repeat([]int{6}, 200), 4*time.Second, false)
	c.Loop.RunFor(10 * time.Second)
	killed := c.Nodes[0]
	c.NodeLinkRate = 2 * bwe.Mbps
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) { checkHeartbeatDelay(t, c, envelope) }
	roomCount := len(killed.Node.GetStatus().OwnedRooms)
	killed.Kill()
	waitForMedia(t, c, time.Second, clients, killed)
	c.Loop.RunFor(10 * time.Second)
	checkTakeoverCount(t, c, uint64(roomCount))
	checkSessionCount(t, clients, 1)
}

func TestLinksWithLongDelaysCauseNoEndlessReplacements(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 8})
	clients := startPairs(c, "call-", 40)
	c.Loop.RunFor(5 * time.Second)
	// Each queue between two nodes fills for 2 s and drains for 2 s, out of step with the others.
	c.GetExtraDelay = func(source, target *process) time.Duration {
		if source.Node == nil || target.Node == nil {
			return 0
		}
		const period = 4 * time.Second
		offset := time.Duration(7*slices.Index(c.Nodes, source)+3*slices.Index(c.Nodes, target)) * 330 * time.Millisecond
		return ((time.Duration(c.Loop.Now())+offset)%period - period/2).Abs() * 3 / 10
	}
	c.Loop.RunFor(10 * time.Second)
	drops := standbyDrops{}
	c.ObserveEnvelope = drops.observeEnvelope
	checkMediaHolds(t, c, time.Minute, clients, nil)
	if len(drops) > 0 {
		t.Errorf("standbys dropped after the first 10 s: %v, expected none", drops)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestDelayOfAllLinksReplacesNoStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 12})
	clients := startPairs(c, "call-", 12)
	c.Loop.RunFor(5 * time.Second)
	startTime, drops := c.Loop.Now(), standbyDrops{}
	c.GetExtraDelay = func(source, target *process) time.Duration {
		if source.Node == nil || target.Node == nil {
			return 0
		}
		return min(c.Loop.Now().Sub(startTime)/4, 500*time.Millisecond)
	}
	c.ObserveEnvelope = drops.observeEnvelope
	checkMediaHolds(t, c, 10*time.Second, clients, nil)
	if len(drops) > 0 {
		t.Errorf("standbys dropped: %v, expected none", drops)
	}
}
