package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startRandomPartition divides the processes into two sides, of which either, both or neither reach the store.
func startRandomPartition(t *testing.T, c *cluster, random *rand.Rand) {
	processes := slices.Concat(c.Nodes, c.Gateways)
	side := slices.DeleteFunc(slices.Clone(processes), func(*process) bool { return random.IntN(2) == 0 })
	isReset, isSideBlocked, areOthersBlocked := random.IntN(2) == 0, random.IntN(3) > 0, random.IntN(3) == 0
	cutOff(c, side, isReset)
	var addresses []string
	for _, p := range processes {
		if p.IsStoreBlocked = areOthersBlocked; slices.Contains(side, p) {
			p.IsStoreBlocked, addresses = isSideBlocked, append(addresses, p.Address)
		}
	}
	owner, _ := c.GetRoles(room)
	t.Logf("owner %s; side %v, reset %t, store blocked there %t and elsewhere %t", owner.Address, addresses, isReset, isSideBlocked, areOthersBlocked)
}

// No process fails, so every member must get every message, once and in one order.
func TestRandomPartitionLosesNoEchoedMessage(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 9))
			c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(4), ZoneCount: 1 + random.IntN(3), GatewayCount: 2 + random.IntN(2), Seed: seed})
			clients := startMixedRoom(c, random.IntN(3))
			for _, member := range clients {
				if member.SendsFirstPending = random.IntN(2) == 0; random.IntN(2) == 0 {
					member.OnlyGateway = member.GetGateway()
				}
			}
			sentCount := 0
			timer := c.Loop.RunEvery(130*time.Millisecond, func() {
				sentCount++
				sender := clients[random.IntN(len(clients))]
				sender.SendData(fmt.Sprint(sentCount))
			})
			c.Loop.RunFor(time.Duration(random.IntN(500)) * time.Millisecond)
			startRandomPartition(t, c, random)
			c.Loop.RunFor(time.Duration(random.IntN(15000)) * time.Millisecond)
			healPartition(c)
			c.Loop.RunFor(3 * time.Second)
			timer.Stop()
			c.WaitUntil(20*time.Second, "every message is echoed", func() bool {
				return !slices.ContainsFunc(clients, func(member *client) bool { return member.GetPendingCount() > 0 })
			})
			c.Loop.RunFor(6 * time.Second)
			removeAcknowledgements(clients)
			checkDataGapCount(t, 0, clients...)
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			if actual := len(clients[0].Data); actual != sentCount {
				t.Fatalf("%d messages arrived, expected %d", actual, sentCount)
			}
		})
	}
}
