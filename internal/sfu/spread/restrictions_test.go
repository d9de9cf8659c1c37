package spread_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRestrictionIsEnforcedInTheMembersSection(t *testing.T) {
	t.Parallel()
	for operation := range operations {
		c, clients := startRoom(t, controltest.Options{})
		member, startTime := clients[3], c.Loop.Now()
		member.OmitsApplied = true
		result, err := runOperation(c, operation, member)
		if elapsed := c.Loop.Now().Sub(startTime); err != nil || !result.IsEnforced || elapsed >= 100*time.Millisecond {
			t.Fatalf("%s gave %+v with error %v after %s, expected it to be enforced within 100ms", operation, result, err, elapsed)
		}
		if node := findServingNode(c, operation, member); node != nil {
			t.Fatalf("%s serves the member after its %s", node.Address, operation)
		}
	}
}

// The paused owner is a holder of no other section.
func TestPausedOwnerOfASectionKeepsARestrictionPendingUntilTheClientAcknowledges(t *testing.T) {
	t.Parallel()
	for operation := range operations {
		for _, omitsApplied := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, omitsApplied %t", operation, omitsApplied), func(t *testing.T) {
				c, clients := startRoom(t, controltest.Options{NodeCount: 12})
				index := slices.IndexFunc(clients, func(client *client) bool { return !c.HasGrant(room, client.GetMediaNode()) })
				member, owner := clients[index], clients[index].GetMediaNode()
				if member.OmitsApplied = omitsApplied; omitsApplied {
					// A single member's media can still be relayed.
					clients[index+1].Leave()
					c.Loop.RunFor(time.Second)
				}
				owner.SetPaused(true)
				result, err := runOperation(c, operation, member)
				if operation == "end" && !omitsApplied {
					// No standby takes a section whose clients have all gone, so its claim awaits the end of their grants.
					c.Loop.RunFor(3 * time.Second)
					_, err = runOperation(c, operation, member)
					result.IsEnforced, err = err != nil && err.Code == protocol.ErrorNotFound, nil
				}
				if err != nil || result.IsEnforced == omitsApplied || omitsApplied && !slices.Equal(result.Pending, []string{member.Claims.Identity}) {
					t.Fatalf("the answer is %+v with error %v, expected IsEnforced %t", result, err, !omitsApplied)
				}
				if !omitsApplied {
					return
				}
				c.Loop.RunFor(time.Minute)
				if result, err = runOperation(c, operation, member); err != nil || result.IsEnforced {
					t.Fatalf("the repetition gave %+v with error %v, expected it to be pending", result, err)
				}
				owner.SetPaused(false)
				if result, err = runOperation(c, operation, member); !result.IsEnforced && (err == nil || err.Code != protocol.ErrorNotFound) {
					t.Fatalf("the answer after the pause is %+v with error %v, expected it to be enforced", result, err)
				}
			})
		}
	}
}

func TestUnreachableSectionDelaysNoRestrictionOfAnother(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	c.Loop.RunFor(time.Second)
	writer := getOwner(c, 0)
	index := slices.IndexFunc(clients, func(client *client) bool { return !c.HasGrant(room, client.GetMediaNode()) })
	writer.SetBlockedPeers(clients[index].GetMediaNode())
	for _, operation := range []string{"mute", "remove"} {
		if result, err := runOperation(c, operation, clients[0]); err != nil || !result.IsEnforced {
			t.Fatalf("%s gave %+v with error %v, expected it to be enforced", operation, result, err)
		}
	}
}

func TestDelayedFeedUndoesNoRemovalAtALaterOwner(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 9})
	member := clients[2]
	var delayed *wire.Envelope
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if feed := envelope.SectionFeed; delayed == nil && feed != nil && feed.Name == getSectionName(1) && feed.Roster != nil {
			delayed = envelope
		}
	}
	member.Publish(protocol.Publishing{Camera: true})
	c.Loop.RunFor(time.Second)
	if result, err := runOperation(c, "remove", member); err != nil || !result.IsEnforced {
		t.Fatalf("the removal gave %+v with error %v, expected it to be enforced", result, err)
	}
	writer := getOwner(c, 0)
	getOwner(c, 1).Kill()
	c.Loop.RunFor(time.Second)
	owner := getOwner(c, 1)
	owner.SetBlockedPeers(writer)
	owner.Run(func() { owner.Node.HandleEnvelope(writer.Address, delayed) })
	c.Loop.RunFor(100 * time.Millisecond)
	if members := c.ReadRoster(getSectionName(1)).Members; len(members) != 1 {
		t.Fatalf("the section has the members %+v, expected only member %d", members, clients[3].MemberID)
	}
}

func TestSupersededResumeTokenGetsNoAnswerFromASection(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 9})
	member := clients[2]
	supersededToken := member.ResumeToken
	member.Disconnect()
	c.Loop.RunFor(3 * time.Second)
	for _, gateway := range c.Gateways {
		gateway.SetBlockedPeers(getOwner(c, 0))
	}
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: supersededToken, Attempt: 1000}})
	c.Loop.RunFor(900 * time.Millisecond)
	if len(socket.Received) != 1 || socket.Received[0].Error == nil || socket.Received[0].Error.Code != protocol.ErrorStaleAttempt {
		t.Fatalf("the resume got %+v, expected only stale-attempt", socket.Received)
	}
}

// No client acknowledges anything, so an enforced restriction must have reached the workers of every running node.
func TestNoNodeServesAMemberWithoutItsEnforcedRestriction(t *testing.T) {
	t.Parallel()
	enforcedCount := 0
	for seed := range uint64(randomScheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { enforcedCount += runRandomSchedule(t, seed) })
	}
	if enforcedCount < randomScheduleCount/2 {
		t.Errorf("%d restrictions were enforced, expected at least %d", enforcedCount, randomScheduleCount/2)
	}
}

const randomScheduleCount = 60

func runRandomSchedule(t *testing.T, seed uint64) (enforcedCount int) {
	c, clients := startRoom(t, controltest.Options{Seed: seed, NodeCount: 7})
	random := rand.New(rand.NewPCG(seed, 1))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for _, client := range clients {
		client.OmitsApplied = true
	}
	for range 1 + random.IntN(4) {
		node := c.Nodes[random.IntN(len(c.Nodes))]
		if random.IntN(2) == 0 {
			node = clients[random.IntN(len(clients))].GetMediaNode()
		}
		setFault := []func(bool){
			node.SetPaused,
			func(isActive bool) { node.SetIsolation(isActive, isActive) },
			func(isActive bool) { node.IsStoreBlocked = isActive },
			func(isActive bool) { c.IsStoreDown = isActive },
			func(isActive bool) {
				if !isActive {
					node.Restart()
				}
			},
		}[random.IntN(5)]
		startDelay := drawDuration(4 * time.Second)
		c.Loop.RunAfter(startDelay, func() { setFault(true) })
		c.Loop.RunAfter(startDelay+drawDuration(6*time.Second), func() { setFault(false) })
	}
	present := slices.Clone(clients)
	for _, operation := range []string{"mute", "remove", "mute", "remove"} {
		c.Loop.RunFor(drawDuration(1500 * time.Millisecond))
		member := clients[random.IntN(len(clients))]
		if operation == "remove" {
			present = slices.DeleteFunc(present, func(other *client) bool { return other == member })
		}
		if result, err := runOperation(c, operation, member); result.IsEnforced || err != nil && err.Code == protocol.ErrorNotFound {
			if node := findServingNode(c, operation, member); node != nil {
				t.Fatalf("%s serves %s after its %s gave %+v with error %v", node.Address, member.Claims.Identity, operation, result, err)
			}
			enforcedCount++
		}
	}
	c.Loop.RunFor(20 * time.Second)
	waitForMedia(c, 20*time.Second, present)
	checkRoomWorks(t, c, present)
	return enforcedCount
}
