package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// sentMessage records the members that had joined when it was sent, and how many had requested a join when its echo was noticed.
type sentMessage struct {
	text         string
	sender       *client
	recipients   []*client
	requestCount int
}

// Partitions, some with a kill, move the room while members join on both sides.
func TestRandomPartitionsGiveEachNewcomerOnlyTheLaterMessages(t *testing.T) {
	t.Parallel()
	// Past findings: two with entries of a superseded owner, and two with a message from before the join.
	seeds := []uint64{260, 2687, 1788, 2897}
	for seed := range *scheduleCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 10))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
			clients := []*client{startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])}
			clients[0].SendsFirstPending, clients[1].SendsFirstPending = true, true
			var messages []*sentMessage
			timer := c.Loop.RunEvery(100*time.Millisecond, func() {
				for _, message := range messages {
					if message.requestCount == 0 && message.sender.GetPendingCount() == 0 {
						message.requestCount = len(clients)
					}
				}
				if random.IntN(20) == 0 {
					newcomer := c.NewClient(room)
					newcomer.Join.IsSignallingOnly, newcomer.OnlyGateway = true, c.Gateways[random.IntN(2)]
					clients = append(clients, newcomer.Start())
				}
				message := &sentMessage{text: fmt.Sprint(len(messages)), sender: clients[random.IntN(2)]}
				message.recipients = slices.DeleteFunc(slices.Clone(clients), func(member *client) bool { return member.MemberID == 0 })
				messages = append(messages, message)
				message.sender.SendData(message.text)
			})
			for range 2 {
				c.Loop.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
				applyRandomHolderPartition(c, random)
			}
			timer.Stop()
			c.Loop.RunFor(15 * time.Second)
			removeAcknowledgements(clients)
			checkDataGapCount(t, 0, clients...)
			for index, receiver := range clients {
				checkSequencesRise(t, receiver)
				texts := listDataTexts(receiver)
				for _, message := range messages {
					isReceived := slices.Contains(texts, message.text)
					if isReceived && message.requestCount != 0 && index >= message.requestCount {
						t.Fatalf("%s has message %s, which was echoed before its request to join", receiver.Claims.Identity, message.text)
					}
					isExpected := receiver != message.sender && !receiver.HasLeft && !message.sender.HasLeft && slices.Contains(message.recipients, receiver)
					if isExpected && !isReceived {
						t.Fatalf("%s lacks message %s", receiver.Claims.Identity, message.text)
					}
				}
			}
		})
	}
}

// applyRandomHolderPartition separates one gateway and most of the room's holders from the other processes for up to 12 s. One side has the store.
func applyRandomHolderPartition(c *cluster, random *rand.Rand) {
	side := slices.DeleteFunc(slices.Concat(c.ListOwners(room), c.ListStandbys(room)), func(*process) bool { return random.IntN(5) == 0 })
	side = append(side, c.Gateways[random.IntN(2)])
	hasStore := random.IntN(4) == 0
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		p.IsStoreBlocked = slices.Contains(side, p) != hasStore
	}
	cutOff(c, side, false)
	c.Loop.RunFor(time.Duration(random.IntN(9000)) * time.Millisecond)
	if node := c.Nodes[random.IntN(len(c.Nodes))]; random.IntN(2) == 0 {
		node.Kill()
		c.Loop.RunAfter(time.Duration(random.IntN(4000))*time.Millisecond, node.Restart)
	}
	c.Loop.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
	healPartition(c)
}
