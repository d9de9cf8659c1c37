package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// failOverWithoutStore ends the store, Gateways[0] and the owner's zone. Only the last of clients has no media.
func failOverWithoutStore(t *testing.T, gatewayIndex int) (c *cluster, clients []*client) {
	c = controltest.New(t, controltest.Options{NodeCount: 4, ZoneCount: 2})
	for index := range 3 {
		clients = append(clients, startClientAt(c, c.Gateways[gatewayIndex], false, index == 2))
		clients[index].SilenceTimeout = 2 * time.Second
	}
	c.Loop.RunFor(3 * time.Second)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	for _, p := range append(listZone(c, owner.Zone), c.Gateways[0]) {
		p.Kill()
	}
	waitForMedia(t, c, time.Second, clients[:2], owner)
	return c, clients
}

func TestCallContinuesAfterClientOutageAtAnUnclaimedOwner(t *testing.T) {
	t.Parallel()
	for gatewayIndex := range 2 {
		for _, isSignallingBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("gateway %d, signalling blocked %t", gatewayIndex, isSignallingBlocked), func(t *testing.T) {
				c, clients := failOverWithoutStore(t, gatewayIndex)
				for _, member := range clients {
					member.IsSignallingBlocked = isSignallingBlocked
				}
				c.Loop.RunFor(7 * time.Second)
				for _, member := range clients {
					member.IsOffline = true
				}
				c.Loop.RunFor(24 * time.Second)
				// The client's ICE agent has failed, so it resumes before it sends media.
				checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
			})
		}
	}
}

func TestMembersResumeAtAnUnclaimedOwnerAfterAllMediaHasEnded(t *testing.T) {
	t.Parallel()
	for gatewayIndex := range 2 {
		t.Run(fmt.Sprintf("gateway %d", gatewayIndex), func(t *testing.T) {
			c, clients := failOverWithoutStore(t, gatewayIndex)
			c.Loop.RunFor(7 * time.Second)
			clients[0].IsOffline, clients[1].IsOffline = true, true
			c.Loop.RunFor(15 * time.Second)
			if !clients[2].IsAttached() {
				t.Fatalf("the member without media is detached, with errors %v", clients[2].Errors)
			}
			checkResumeIsAccepted(t, c, clients[0], 0)
		})
	}
}

// resumeWithSession returns after the first reply.
func resumeWithSession(c *cluster, gateway *process, member *client, sessionID uint64) *controltest.Socket {
	socket := c.Dial(gateway)
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 1000, RosterVersion: member.RosterVersion, SessionID: sessionID}})
	c.WaitUntil(2*time.Second, "the resume is answered", func() bool { return len(socket.Received) > 0 })
	return socket
}

// checkResumeIsAccepted sends a resume with sessionID to Gateways[1]. It must be provisional exactly if the store is down.
func checkResumeIsAccepted(t *testing.T, c *cluster, member *client, sessionID uint64) {
	t.Helper()
	reply := resumeWithSession(c, c.Gateways[1], member, sessionID).Received[0]
	if reply.Joined == nil || reply.Joined.IsProvisional != c.IsStoreDown {
		t.Fatalf("the first reply is %s, expected joined with provisional %t", reply.Encode(), c.IsStoreDown)
	}
}

func TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSides(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 1, GatewayCount: 3})
	leaving := startClientAt(c, c.Gateways[0], true, false)
	c.Loop.RunFor(3 * time.Second)
	cutOffStandby(c, true)
	c.Loop.RunFor(15 * time.Second)
	leaving.OnlyGateway = c.Gateways[1]
	leaving.Disconnect()
	checkNoResumeAfterLeave(t, c, leaving)
}

func TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSidesSilently(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 1, GatewayCount: 3})
	leaving := startClientAt(c, c.Gateways[0], true, false)
	c.Loop.RunFor(3 * time.Second)
	cutOffStandby(c, true)
	c.Loop.RunFor(15 * time.Second)
	leaving.OnlyGateway, leaving.IsSignallingBlocked = c.Gateways[1], true
	c.Loop.RunFor(time.Second)
	leaving.IsSignallingBlocked = false
	c.WaitUntil(10*time.Second, "the client has resumed at the previous owner", leaving.IsAttached)
	checkNoResumeAfterLeave(t, c, leaving)
}

func TestMembersResumeAtAnUnclaimedOwnerAfterOneClientHasQuit(t *testing.T) {
	t.Parallel()
	c, clients := failOverWithoutStore(t, 1)
	c.Loop.RunFor(7 * time.Second)
	clients[0].IsOffline, clients[1].IsOffline = true, true
	clients[0].Disconnect()
	c.Loop.RunFor(20 * time.Second)
	checkResumeIsAccepted(t, c, clients[2], 0)
}

// killStandbysAndStore also ends Gateways[0], and runs until the standbys' grants have expired.
func killStandbysAndStore(c *cluster) {
	c.IsStoreDown = true
	for _, p := range append(c.ListStandbys(room), c.Gateways[0]) {
		p.Kill()
	}
	c.Loop.RunFor(7 * time.Second)
}

func TestCallContinuesAfterClientOutageAtAnOwnerWithoutStandbysAndStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 2)
	killStandbysAndStore(c)
	clients[0].IsOffline, clients[1].IsOffline = true, true
	c.Loop.RunFor(15 * time.Second)
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}

func TestSupersededOwnerConfirmsNoClientThatWasOfflineAtTheTakeover(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{ZoneCount: 3})
			offline := c.StartRoom(room, 2)[0]
			owner, _ := c.GetRoles(room)
			offline.IsOffline = true
			c.Loop.RunFor(delay)
			owner.IsStoreBlocked, c.Gateways[0].IsStoreBlocked = true, true
			cutOff(c, []*process{owner, c.Gateways[0]}, false)
			c.Loop.RunFor(15 * time.Second)
			checkSocketIsNotConfirmed(t, c, resumeWithSession(c, c.Gateways[0], offline, offline.GetSessionID()))
		})
	}
}

func TestUnclaimedOwnerKeepsItsRoomThroughTwoClientOutages(t *testing.T) {
	t.Parallel()
	c, clients := failOverWithoutStore(t, 0)
	for index, seconds := range []int{1, 3, 10, 15} {
		for _, member := range clients {
			member.IsOffline = index%2 == 1
		}
		c.Loop.RunFor(time.Duration(seconds) * time.Second)
	}
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}

func TestMemberWithoutMediaResumesAtAnOwnerWithoutStandbysAndStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := startMixedRoom(c, 0)
	killStandbysAndStore(c)
	checkResumeIsAccepted(t, c, clients[0], 0)
}

func TestCallContinuesAfterAClientOutageThatBeginsAtTheFailover(t *testing.T) {
	t.Parallel()
	c, clients := failOverWithoutStore(t, 1)
	clients[0].IsOffline, clients[1].IsOffline = true, true
	c.Loop.RunFor(24 * time.Second)
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}

func TestClientsReturnFromAnOutageThatBeginsAtTheFailover(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, zoneCount, returningCount int }{{2, 2, 5}, {4, 2, 3}, {4, 2, 2}, {3, 3, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: test.nodeCount, ZoneCount: test.zoneCount})
			clients := c.StartRoom(room, 5)
			moveToGateway(c, clients, c.Gateways[1])
			owner, _ := c.GetRoles(room)
			standbys := c.ListStandbys(room)
			c.IsStoreDown = true
			for _, p := range append(slices.Clone(c.Nodes), c.Gateways[0]) {
				if p.Zone != standbys[len(standbys)-1].Zone {
					p.Kill()
				}
			}
			waitForMedia(t, c, time.Second, clients, owner)
			for _, member := range clients {
				member.IsOffline = true
			}
			c.Loop.RunFor(24 * time.Second)
			// Their ICE agents have failed, so they send no media before a resume is answered.
			for _, node := range c.Nodes {
				node.BlockedClients = clients
			}
			returning := clients[:test.returningCount]
			for _, member := range returning {
				member.IsOffline, member.OnlyGateway = false, c.Gateways[1]
			}
			c.Loop.RunFor(4 * time.Second)
			checkAllAttached(t, c, time.Second, returning)
		})
	}
}

// The clients keep their sessions at the second standby, which has the store, and lose their paths to the first.
func TestUnclaimedOwnerConfirmsNoClientThatHasFollowedItsStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 2)
	moveToGateway(c, clients, c.Gateways[0])
	owner, first := c.GetRoles(room)
	owner.Kill()
	first.IsStoreBlocked, c.Gateways[1].IsStoreBlocked = true, true
	waitForMedia(t, c, time.Second, clients, owner)
	cutOff(c, []*process{first, c.Gateways[1]}, false)
	waitForMedia(t, c, 3*time.Second, clients, first)
	first.BlockedClients = clients
	c.Loop.RunFor(15 * time.Second)
	for _, member := range clients {
		checkSocketIsNotConfirmed(t, c, resumeWithSession(c, c.Gateways[1], member, member.GetSessionID()))
	}
}

func TestCallContinuesAfterAClientOutageThatBeginsAtTheLossOfTheStandbys(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 2)
	clients[0].IsOffline, clients[1].IsOffline = true, true
	killStandbysAndStore(c)
	c.Loop.RunFor(8 * time.Second)
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}

// The previous owner takes the call back without the clients that are offline.
func TestUnclaimedOwnerConfirmsNoClientThatWasOfflineWhenTheOthersWereTakenBack(t *testing.T) {
	t.Parallel()
	for _, outageDelay := range []time.Duration{-2 * time.Second, 1500 * time.Millisecond, 5 * time.Second} {
		for gatewayIndex := range 2 {
			t.Run(fmt.Sprintf("outage after %s, gateway %d", outageDelay, gatewayIndex), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
				others := []*client{startClientAt(c, c.Gateways[1], true, false), startClientAt(c, c.Gateways[1], true, false)}
				offline := startClientAt(c, c.Gateways[gatewayIndex], true, false)
				c.Loop.RunAfter(5*time.Second+outageDelay, func() { offline.IsOffline = true })
				c.Loop.RunFor(5 * time.Second)
				owner, dropped := cutOffStandby(c, true)
				waitForMedia(t, c, time.Second, others, owner)
				waitForMedia(t, c, 12*time.Second, others, dropped)
				c.Loop.RunFor(10 * time.Second)
				offline.IsOffline, offline.OnlyGateway = false, c.Gateways[0]
				if c.Loop.RunFor(6 * time.Second); offline.IsConfirmed() {
					t.Fatalf("the client is confirmed at %s, expected at most a provisional joined", offline.GetGateway().Address)
				}
				offline.OnlyGateway = nil
				c.WaitUntil(5*time.Second, "the client has media from the owner", func() bool { return offline.GetMediaNode() == owner })
			})
		}
	}
}

func TestClientsReturnFromOverlappingOutagesAtAnUnclaimedOwner(t *testing.T) {
	t.Parallel()
	for gatewayIndex := range 2 {
		for _, isSignallingBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("gateway %d, signalling blocked %t", gatewayIndex, isSignallingBlocked), func(t *testing.T) {
				c, clients := failOverWithoutStore(t, gatewayIndex)
				for _, member := range clients {
					member.IsSignallingBlocked = isSignallingBlocked
				}
				for _, member := range clients[:2] {
					c.Loop.RunFor(7 * time.Second)
					member.IsOffline = true
				}
				for _, member := range clients {
					c.Loop.RunFor(7 * time.Second)
					member.IsOffline, member.IsSignallingBlocked = false, false
				}
				checkAllAttached(t, c, 5*time.Second, clients)
				clients[1].IsOffline = true
				clients[1].Disconnect()
				c.Loop.RunFor(7 * time.Second)
				checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
			})
		}
	}
}

func TestMemberResumesAtAnUnclaimedOwnerAfterTheLastSenderHasQuit(t *testing.T) {
	t.Parallel()
	c, clients := failOverWithoutStore(t, 1)
	c.Loop.RunFor(7 * time.Second)
	clients[0].IsOffline = true
	c.Loop.RunFor(3 * time.Second)
	clients[1].IsOffline = true
	clients[1].Disconnect()
	c.Loop.RunFor(32 * time.Second)
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}

// The last sender closes its connection and stops its media at the standby, as one that quits does.
func TestUnclaimedOwnerConfirmsNoClientThatWasOfflineWhenTheLastSenderChangedSides(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 1, GatewayCount: 3})
	sender, offline := startClientAt(c, c.Gateways[0], true, false), startClientAt(c, c.Gateways[0], true, false)
	c.Loop.RunFor(3 * time.Second)
	owner, dropped := cutOffStandby(c, true)
	waitForMedia(t, c, time.Second, []*client{sender, offline}, owner)
	c.Loop.RunFor(5 * time.Second)
	offline.IsOffline = true
	c.Loop.RunFor(10 * time.Second)
	sender.OnlyGateway = c.Gateways[1]
	sender.Disconnect()
	waitForMedia(t, c, 12*time.Second, []*client{sender}, dropped)
	c.Loop.RunFor(2 * time.Second)
	checkSocketIsNotConfirmed(t, c, resumeWithSession(c, c.Gateways[0], offline, offline.GetSessionID()))
}
