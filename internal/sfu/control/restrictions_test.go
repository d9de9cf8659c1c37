package control_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRestrictionsTakeUnder100MillisecondsWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*process){
		"no fault": func(*process) {}, "kill": (*process).Kill, "pause": func(p *process) { p.SetPaused(true) },
	} {
		for _, nodeCount := range []int{2, 3, 6} {
			for rank := range min(nodeCount, 3) {
				c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
				clients := c.StartRoom(room, 4)
				applyFault(append(c.ListOwners(room), c.ListStandbys(room)...)[rank])
				c.Loop.RunFor(time.Minute)
				for _, operation := range []string{"mute", "remove", "end"} {
					startTime := c.Loop.Now()
					code := runOperation(c, operation, clients[0])
					if elapsed := c.Loop.Now().Sub(startTime); code != "" || elapsed >= 100*time.Millisecond {
						t.Fatalf("%s of rank %d among %d nodes: %s gave code %q after %s", name, rank, nodeCount, operation, code, elapsed)
					}
				}
			}
		}
	}
}

// endRoom ends the room through Gateways[1].
func endRoom(c *cluster) (result wire.Enforcement, err *protocol.Error, elapsed time.Duration) {
	isDone := false
	c.Gateways[1].Run(func() {
		c.Gateways[1].Gateway.EndRoom(room, func(answer wire.Enforcement, refusal *protocol.Error) { isDone, result, err = true, answer, refusal })
	})
	elapsed = c.WaitUntil(10*time.Second, "the end is answered", func() bool { return isDone })
	return result, err, elapsed
}

func TestPendingEndNamesItsIdentitiesAfterThreeSeconds(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	omitAcknowledgements(clients[:2])
	standby := c.ListStandbys(room)[0]
	standby.Kill()
	pauseNodes := func() {
		for _, node := range c.Nodes {
			node.SetPaused(true)
		}
	}
	// The second request finds the room released and past its retention, and the third finds no node.
	for _, prepare := range []func(){func() {}, func() { c.Loop.RunFor(roster.Retention + 3*time.Minute) }, pauseNodes} {
		prepare()
		result, err, elapsed := endRoom(c)
		if err != nil || result.IsEnforced || !slices.Equal(result.Pending, []string{"user-1", "user-2"}) || elapsed.Round(100*time.Millisecond) != 3*time.Second {
			t.Fatalf("the answer is %+v with error %v after %s, expected user-1 and user-2 to be pending after 3s", result, err, elapsed)
		}
	}
}

func TestRestrictionIsUnavailableOnlyIfItsCommitIsUnknown(t *testing.T) {
	t.Parallel()
	for _, isCommitKnown := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		member := c.StartRoom(room, 3)[0]
		owner, standby := c.GetRoles(room)
		standby.SetPaused(true)
		expected := protocol.ErrorUnavailable
		if owner.IsStoreBlocked = !isCommitKnown; isCommitKnown {
			expected = controltest.CodePending
		}
		c.Loop.RunAfter(100*time.Millisecond, func() { c.IsStoreDown = true })
		checkOperationCode(t, c, "mute", member, expected)
	}
}

func TestRecordOfAReplacedStandbyEndsByItsAcknowledgement(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, 3)
	omitAcknowledgements(clients)
	_, standby := c.GetRoles(room)
	standby.SetIsolation(true, true)
	checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
	if actual := c.ReadHeader(room).Exposure.ListAddresses(); !slices.Equal(actual, []string{standby.Address}) {
		t.Fatalf("the records name %q, expected %s", actual, standby.Address)
	}
	standby.SetIsolation(false, false)
	checkOperationCode(t, c, "remove", clients[0], protocol.ErrorNotFound)
	checkHasSession(t, standby, clients[0], false)
	if c.Loop.RunFor(time.Second); !c.ReadHeader(room).Exposure.IsEmpty() {
		t.Fatalf("the exposure is %+v, expected none", c.ReadHeader(room).Exposure)
	}
}

func TestDelayedSnapshotOpensNoDismissedGrant(t *testing.T) {
	t.Parallel()
	for _, isDismissed := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		node := c.Nodes[0]
		var grant roster.Grant
		c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
			if source == node && envelope.HeartbeatReply != nil {
				grant = roster.Grant{Address: node.Address, Incarnation: envelope.HeartbeatReply.Incarnation, Epoch: 2}
			}
		}
		c.Loop.RunFor(time.Second)
		owner := roster.Grant{Address: c.Nodes[1].Address, Epoch: 1}
		node.Run(func() {
			if isDismissed {
				node.Node.HandleEnvelope(owner.Address, &wire.Envelope{Dismissal: &wire.Dismissal{Room: room, Grant: grant, Owner: owner}})
			}
			snapshot := &wire.Replication{Room: room, Owner: owner, Standby: grant, Sequence: 1, IsSnapshot: true}
			node.Node.HandleEnvelope(owner.Address, &wire.Envelope{Replication: snapshot})
		})
		c.Loop.RunFor(time.Millisecond)
		if _, isOpen := node.FindStandbyRoom(room); isOpen == isDismissed {
			t.Fatalf("isOpen is %t with isDismissed %t", isOpen, isDismissed)
		}
	}
}

// The first standby misses a mute and a removal that the second has applied. It then takes over without the store.
func TestReplicaKeepsItsRosterAgainstTheOlderSnapshotOfANewOwner(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	omitAcknowledgements(clients)
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	owner.SetBlockedPeers(first)
	for index, name := range []string{"remove", "mute"} {
		c.Gateways[1].Run(func() {
			adminOperations[name](c.Gateways[1].Gateway, clients[index].Claims.Identity, func(*protocol.Error) {})
		})
	}
	c.Loop.RunFor(50 * time.Millisecond)
	c.IsStoreDown = true
	owner.ResetConnection(first)
	owner.SetBlockedPeers()
	owner.Kill()
	c.Loop.RunFor(2 * time.Second)
	if status, _ := second.FindStandbyRoom(room); status.OwnerAddress != first.Address || !first.Workers.HasSession(clients[0]) {
		t.Fatalf("the second standby has the status %+v, expected it to follow %s with its older roster", status, first.Address)
	}
	checkHasSession(t, second, clients[0], false)
	if second.Workers.GetForwardedSources(clients[1]).Microphone {
		t.Fatal("the second standby would forward the muted microphone")
	}
	first.Kill()
	waitForMedia(t, c, time.Second, clients[1:], first)
}

// startLargeRoom returns memberCount members without media.
func startLargeRoom(t testing.TB, memberCount int) (c *cluster, sockets []*controltest.Socket) {
	c = controltest.New(t, controltest.Options{MaxParticipants: 4 * memberCount})
	for index := range memberCount {
		member := c.NewClient(room)
		member.Join.IsSignallingOnly, member.Join.Token = true, c.SignToken(member.Claims)
		sockets = append(sockets, c.Dial(c.Gateways[index%len(c.Gateways)]))
		sockets[index].Send(protocol.ClientMessage{Join: &member.Join})
		// The client decodes none of the joins.
		sockets[index].IsClosed = true
	}
	c.WaitUntil(5*time.Second, "every member has joined", func() bool { return len(c.ReadRoster(room).Members) == memberCount })
	c.Loop.RunFor(time.Second)
	for _, socket := range sockets {
		socket.IsClosed = false
	}
	return c, sockets
}

func TestEndOfALargeRoomSendsEachMemberOnlyItsOwnLeave(t *testing.T) {
	t.Parallel()
	c, sockets := startLargeRoom(t, 2*enforcement.MaxStoredLeaves)
	if result, err, elapsed := endRoom(c); err != nil || !result.IsEnforced || elapsed > 100*time.Millisecond {
		t.Fatalf("the answer is %+v with error %v after %s, expected an enforcement within 100ms", result, err, elapsed)
	}
	c.Loop.RunFor(time.Second)
	for _, socket := range sockets {
		received := socket.Received
		if len(received) != 1 || received[0].Error == nil || received[0].Error.LeaveReason != protocol.LeaveRoomEnded {
			t.Fatalf("a member received %d messages, expected only the error left", len(received))
		}
	}
}

// BenchmarkRestrictionsInALargeRoom reports the longest real time for which one input or tick holds a process's loop.
func BenchmarkRestrictionsInALargeRoom(b *testing.B) {
	for b.Loop() {
		c, _ := startLargeRoom(b, 5000)
		member := &client{Claims: protocol.AccessClaims{Identity: "user-1"}}
		for _, operation := range []string{"mute", "remove", "end"} {
			runtime.GC()
			var nodeTime, gatewayTime time.Duration
			c.ObserveCallback = func(p *process, elapsed time.Duration) {
				if p.Node != nil {
					nodeTime = max(nodeTime, elapsed)
				} else {
					gatewayTime = max(gatewayTime, elapsed)
				}
			}
			startTime := c.Loop.Now()
			if code := runOperation(c, operation, member); code != "" {
				b.Fatalf("the code of %s is %q, expected none", operation, code)
			}
			b.ReportMetric(float64(c.Loop.Now().Sub(startTime).Milliseconds()), operation+"-virtual-ms")
			c.Loop.RunFor(time.Second)
			b.ReportMetric(1000*nodeTime.Seconds(), operation+"-node-ms")
			b.ReportMetric(1000*gatewayTime.Seconds(), operation+"-gateway-ms")
		}
	}
}
