package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// applyRandomDataFault starts one fault, and returns the function that ends it.
func applyRandomDataFault(c *cluster, random *rand.Rand, clients []*client) (undo func()) {
	node, peer := c.Nodes[random.IntN(len(c.Nodes))], c.Nodes[random.IntN(len(c.Nodes))]
	if owners := c.ListOwners(room); len(owners) > 0 && random.IntN(2) == 0 {
		node = owners[0]
	}
	switch member := clients[random.IntN(len(clients))]; random.IntN(7) {
	case 0:
		member.IsOffline = true
		return func() { member.IsOffline = false }
	case 1:
		c.IsStoreDown = true
		return func() { c.IsStoreDown = false }
	case 2:
		member.GetGateway().Restart()
		return func() {}
	case 3:
		if peer != node {
			node.ResetConnection(peer)
		}
		return func() {}
	case 4:
		node.SetBlockedPeers(peer)
		return func() { node.SetBlockedPeers() }
	default:
		fault := ownerFaults[random.IntN(len(ownerFaults))]
		fault.apply(node)
		return func() { fault.undo(node) }
	}
}

// One member or process fails at a time, so no message may be lost, repeated, reordered or reported as lost.
func TestRandomFaultsLeaveEveryMemberWithTheSameMessages(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(3), ZoneCount: 1 + random.IntN(3), Seed: seed})
			clients := c.StartRoom(room, 4)
			clients[0].SendsFirstPending, clients[1].SendsFirstPending = true, true
			sentCount := 0
			timer := c.Loop.RunEvery(70*time.Millisecond, func() {
				sentCount++
				clients[random.IntN(len(clients))].SendData(fmt.Sprint(sentCount))
			})
			for range 4 {
				undo := applyRandomDataFault(c, random, clients)
				c.Loop.RunFor(time.Duration(random.IntN(5000)) * time.Millisecond)
				undo()
				c.Loop.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
			}
			timer.Stop()
			waitForDataCount(c, 20*time.Second, sentCount, clients...)
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			checkDataGapCount(t, 0, clients...)
			for _, sender := range clients {
				sent := slices.DeleteFunc(slices.Clone(sender.Data), func(data protocol.Data) bool { return data.From != sender.MemberID })
				for position, data := range sent {
					if int(data.Sequence) != position+1 {
						t.Fatalf("message %d of %s has sequence %d", position+1, sender.Claims.Identity, data.Sequence)
					}
				}
			}
		})
	}
}

// Faults overlap, and may destroy every holder. The store keeps the messages, so all members still get the same ones.
func TestOverlappingFaultsLoseNoMessage(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 8))
			c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
			clients, sentCount := c.StartRoom(room, 4), 0
			for index, member := range clients {
				member.SendsFirstPending, member.UplinkDelay = index%2 == 0, time.Duration(random.IntN(300))*time.Millisecond
			}
			timer := c.Loop.RunEvery(40*time.Millisecond, func() {
				sender := clients[random.IntN(len(clients))]
				sentCount++
				sender.SendData(fmt.Sprint(sentCount))
			})
			for range 3 {
				absent := clients[random.IntN(len(clients))]
				absent.IsOffline = random.IntN(2) == 0
				undoFunctions := []func(){func() { absent.IsOffline = false }}
				for range 2 + random.IntN(4) {
					undoFunctions = append(undoFunctions, applyRandomFault(c, random))
					c.Loop.RunFor(time.Duration(random.IntN(1<<random.IntN(12))) * time.Millisecond)
				}
				c.Loop.RunFor(time.Duration(random.IntN(4000)) * time.Millisecond)
				for _, undo := range undoFunctions {
					undo()
				}
				c.Loop.RunFor(time.Duration(1000+random.IntN(2000)) * time.Millisecond)
			}
			timer.Stop()
			c.WaitUntil(30*time.Second, "every message is echoed", func() bool {
				return !slices.ContainsFunc(clients, func(member *client) bool { return member.GetPendingCount() > 0 })
			})
			c.Loop.RunFor(5 * time.Second)
			removeAcknowledgements(clients)
			checkDataCounts(t, sentCount, clients...)
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}
