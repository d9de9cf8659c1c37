package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startMixedRoom starts mediaCount members with media, and then two without.
func startMixedRoom(c *cluster, mediaCount int) (clients []*client) {
	for index := range mediaCount + 2 {
		member := c.NewClient(room)
		member.Join.IsSignallingOnly = index >= mediaCount
		clients = append(clients, member.Start())
	}
	c.Loop.RunFor(3 * time.Second)
	return clients
}

func listZone(c *cluster, zone string) []*process {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node.Zone != zone })
}

func checkAllAttached(t *testing.T, c *cluster, timeout time.Duration, clients []*client) {
	t.Helper()
	c.WaitUntil(timeout, "every client is attached", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return !member.IsAttached() })
	})
}

func removeMember(t *testing.T, c *cluster, gateway *process, identity string) {
	t.Helper()
	isDone := false
	gateway.Run(func() {
		gateway.Gateway.RemoveMember(room, identity, controltest.MapPending(func(err *protocol.Error) {
			if isDone = true; err != nil {
				t.Errorf("RemoveMember failed: %v", err)
			}
		}))
	})
	c.WaitUntil(10*time.Second, "the removal is confirmed", func() bool { return isDone })
}

func isConfirmedJoined(message protocol.ServerMessage) bool {
	return message.Joined != nil && !message.Joined.IsProvisional
}

// checkResumeIsNotConfirmed accepts left, an error that permits a retry, and a provisional Joined that stays so for 10 s.
func checkResumeIsNotConfirmed(t *testing.T, c *cluster, gateway *process, member *client) {
	t.Helper()
	socket := c.Dial(gateway)
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 1000, RosterVersion: uint64(member.MemberID)}})
	c.WaitUntil(10*time.Second, "the resume is answered", func() bool { return len(socket.Received) > 0 })
	checkSocketIsNotConfirmed(t, c, socket)
}

func checkSocketIsNotConfirmed(t *testing.T, c *cluster, socket *controltest.Socket) {
	t.Helper()
	hasError := func(message protocol.ServerMessage) bool { return message.Error != nil }
	for endTime := c.Loop.Now().Add(10 * time.Second); c.Loop.Now() < endTime && !slices.ContainsFunc(socket.Received, hasError); {
		c.Loop.RunFor(10 * time.Millisecond)
	}
	for _, message := range socket.Received {
		if err := message.Error; isConfirmedJoined(message) || err != nil && err.Code != protocol.ErrorLeft && err.RetryAfterMillis == 0 {
			t.Fatalf("received %s, expected a provisional joined, left or an error with retryAfterMs", message.Encode())
		}
	}
}

func TestSupersededOwnerServesNobody(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{1, 2, 3} {
		for _, mediaCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%d zones, %d members with media", zoneCount, mediaCount), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 4, ZoneCount: zoneCount})
				clients := startMixedRoom(c, mediaCount)
				remaining, removed := clients[:len(clients)-1], clients[len(clients)-1]
				owner, _ := c.GetRoles(room)
				minority := []*process{c.Gateways[0], owner}
				if zoneCount > 1 {
					minority = append(listZone(c, owner.Zone), c.Gateways[0])
				}
				majority := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return slices.Contains(minority, p) })
				for _, p := range minority {
					p.IsStoreBlocked = true
					p.SetBlockedPeers(majority...)
				}
				removeMember(t, c, c.Gateways[1], removed.Claims.Identity)
				checkResumeIsNotConfirmed(t, c, c.Gateways[0], removed)

				// The second delay exceeds the time for which a node remembers a silent gateway.
				for _, delay := range []time.Duration{20 * time.Second, 11 * time.Minute} {
					c.Loop.RunFor(delay)
					for _, member := range remaining {
						member.Disconnect()
					}
					checkResumeIsNotConfirmed(t, c, c.Gateways[0], removed)
					checkAllAttached(t, c, 5*time.Second, remaining)
					checkRoomWorks(t, c, remaining)
					for _, member := range remaining {
						for _, err := range member.Errors {
							if err.RetryAfterMillis == 0 {
								t.Fatalf("%s received %+v, expected retryAfterMs", member.Claims.Identity, err)
							}
						}
					}
				}
			})
		}
	}
}

func TestOwnerThatWakesConfirmsNoResumeOfRemovedMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	removed := c.StartRoom(room, 2)[0]
	owner, _ := c.GetRoles(room)
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(p *process) bool { return p == owner })
	c.Gateways[0].SetBlockedPeers(others...)
	owner.SetBlockedPeers(append(others, c.Gateways[1])...)
	owner.SetPaused(true)
	removeMember(t, c, c.Gateways[1], removed.Claims.Identity)
	owner.SetPaused(false)
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], removed)
}

func TestMembersResumeWithoutStoreWhileOneZoneHangs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zoneCount, mediaCount int
		isOwnerZone           bool
	}{{3, 0, false}, {3, 2, false}, {3, 0, true}, {3, 2, true}, {2, 2, false}, {2, 2, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 2 * test.zoneCount, ZoneCount: test.zoneCount})
			clients := startMixedRoom(c, test.mediaCount)
			owner, failed := c.GetRoles(room)
			if test.isOwnerZone {
				failed = owner
			}
			c.IsStoreDown = true
			for _, p := range append(listZone(c, failed.Zone), c.Gateways[0]) {
				p.SetPaused(true)
			}
			for _, member := range clients[:test.mediaCount] {
				member.SilenceTimeout = 700 * time.Millisecond
			}
			c.Loop.RunFor(20 * time.Second)
			for _, member := range clients {
				member.OnlyGateway = c.Gateways[1]
				member.Disconnect()
			}
			checkAllAttached(t, c, time.Second, clients)
			attempt := clients[0].Join.Attempt
			if c.Loop.RunFor(10 * time.Second); clients[0].Join.Attempt != attempt {
				t.Fatalf("the client was sent away: %v", clients[0].Errors)
			}
		})
	}
}

func TestNewOwnerConfirmsNoResumeOfMemberThatItsReplicaStillLists(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := controltest.New(t, controltest.Options{Seed: seed})
		leaving := c.StartRoom(room, 3)[0]
		owner, _ := c.GetRoles(room)
		standbys := c.ListStandbys(room)
		owner.SetBlockedPeers(standbys...)
		// Unlike a requested leave, a removal commits before the standbys know of it.
		c.Gateways[0].Run(func() {
			c.Gateways[0].Gateway.RemoveMember(room, leaving.Claims.Identity, controltest.MapPending(func(*protocol.Error) {}))
		})
		c.WaitUntil(time.Second, "the client is told of its leave", func() bool { return leaving.HasLeft })
		c.StoreReplyJitter = 70 * time.Millisecond
		killWithUnsentReplication(owner, standbys)
		checkResumeIsNotConfirmed(t, c, leaving.GetGateway(), leaving)
	}
}

// The old owner notices only after 700 ms that its clients have stopped sending.
func TestSupersededOwnerConfirmsNoResumeAtStartOfPartition(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int{3, 12} {
		for delay := 400 * time.Millisecond; delay < 2500*time.Millisecond; delay += 150 * time.Millisecond {
			t.Run(fmt.Sprintf("%d gateways, after %s", gatewayCount, delay), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: gatewayCount})
				superseded := startMixedRoom(c, 2)[0]
				owner, _ := c.GetRoles(room)
				owner.IsStoreBlocked = true
				cutOff(c, []*process{owner, c.Gateways[0]}, false)
				c.Loop.RunFor(delay)
				checkTakeoverCount(t, c, 1)
				checkResumeIsNotConfirmed(t, c, c.Gateways[0], superseded)
			})
		}
	}
}

func TestSupersededOwnerConfirmsNoResumeJustAfterTheTakeover(t *testing.T) {
	t.Parallel()
	for _, isReset := range []bool{false, true} {
		for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 25 * time.Millisecond {
			t.Run(fmt.Sprintf("reset %t, phase %s", isReset, phase), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
				superseded := startMixedRoom(c, 2)[0]
				c.Loop.RunFor(phase)
				owner, _ := c.GetRoles(room)
				owner.IsStoreBlocked = true
				cutOff(c, []*process{owner, c.Gateways[0]}, isReset)
				c.WaitUntil(time.Second, "a standby has taken over", func() bool { return c.CountTakeovers() == 1 })
				checkResumeIsNotConfirmed(t, c, c.Gateways[0], superseded)
			})
		}
	}
}

func TestOwnerThatLostItsStandbysConfirmsNoResumeAfterTheirClaim(t *testing.T) {
	t.Parallel()
	for delay := 20 * time.Millisecond; delay < 300*time.Millisecond; delay += 40 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) { checkResumeAfterStandbyResets(t, delay, false) })
	}
}

func TestOwnerThatLostItsStandbysAndTheStoreConfirmsNoResumeAfterTheirClaim(t *testing.T) {
	t.Parallel()
	checkResumeAfterStandbyResets(t, 220*time.Millisecond, true)
}

// checkResumeAfterStandbyResets sends a resume to the previous owner, delay after the takeover.
func checkResumeAfterStandbyResets(t *testing.T, delay time.Duration, isStoreBlocked bool) {
	t.Helper()
	c := controltest.New(t, controltest.Options{NodeCount: 3})
	superseded := startMixedRoom(c, 2)[0]
	owner, _ := c.GetRoles(room)
	previous, _ := owner.FindRoom(room)
	owner.RefusedPeers, owner.IsStoreBlocked = c.ListStandbys(room), isStoreBlocked
	for _, standby := range owner.RefusedPeers {
		owner.ResetConnection(standby)
	}
	// Gateways[0] routes to the previous owner until the delayed announcement of the takeover arrives.
	c.GetExtraDelay = func(source, target *process) time.Duration {
		if source != owner && target == c.Gateways[0] {
			return time.Second
		}
		return 0
	}
	c.WaitUntil(time.Second, "a standby has taken over", func() bool { return c.CountTakeovers() == 1 })
	c.Loop.RunFor(delay)
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if source != owner || envelope.Attached == nil || envelope.Attached.Joined.IsProvisional {
			return
		}
		// The node may own the room again under a later epoch.
		if current, _ := owner.FindRoom(room); current.Epoch <= previous.Epoch {
			t.Errorf("the superseded owner confirmed a resume at roster version %d", envelope.Attached.Joined.RosterVersion)
		}
	}
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: superseded.ResumeToken, Attempt: 1000, RosterVersion: superseded.RosterVersion}})
	c.WaitUntil(5*time.Second, "the resume is answered", func() bool { return len(socket.Received) > 0 })
	c.Loop.RunFor(2 * time.Second)
}
