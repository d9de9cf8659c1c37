package control_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var confirmationCaseCount = flag.Int("confirmations", 30, "number of cases in each sweep of the server API's confirmations")

// holderLossCase is the loss of some of a room's holders, and a request of the server API after requestDelay.
type holderLossCase struct {
	nodeCount int
	// lostRanks selects from the owner, the first standby and the second.
	lostRanks              []int
	losesGateway, isSilent bool
	// affectedCount members are beyond the partition, or close their connections at the crash.
	affectedCount int
	operation     string
	requestDelay  time.Duration
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newHolderLossCase(random *rand.Rand) holderLossCase {
	return holderLossCase{
		nodeCount: chooseValue(random, 3, 6), lostRanks: []int{random.IntN(3)},
		losesGateway: chooseValue(random, false, true), isSilent: chooseValue(random, false, true),
		operation:    chooseValue(random, "mute", "remove", "end", "end"),
		requestDelay: time.Duration(chooseValue(random, 0, random.IntN(1500), random.IntN(5000), 10_000, 45_000)) * time.Millisecond,
	}
}

// startCall returns five members on three gateways, and the processes to lose.
func (test holderLossCase) startCall(t *testing.T) (c *cluster, clients []*client, lost []*process) {
	c = controltest.New(t, controltest.Options{NodeCount: test.nodeCount, ZoneCount: 3, GatewayCount: 3})
	clients = c.StartRoom(room, 5)
	c.Loop.RunFor(time.Second)
	holders := append(c.ListOwners(room), c.ListStandbys(room)...)
	for _, rank := range test.lostRanks {
		lost = append(lost, holders[rank])
	}
	if test.losesGateway {
		lost = append(lost, c.Gateways[0])
	}
	return c, clients, lost
}

func TestRequestsAreConfirmedAfterTheCrashOfOneHost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*confirmationCaseCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		test := newHolderLossCase(random)
		if !test.losesGateway {
			test.affectedCount = chooseValue(random, 0, 2)
		}
		offlineCount := test.affectedCount * random.IntN(2)
		t.Run(fmt.Sprintf("%+v, offlineCount %d", test, offlineCount), func(t *testing.T) {
			t.Parallel()
			c, clients, lost := test.startCall(t)
			for _, member := range clients[1:][:offlineCount] {
				member.IsOffline = true
			}
			c.Loop.RunFor(2 * time.Second)
			for _, member := range clients[1:][offlineCount:test.affectedCount] {
				member.IsOffline = true
				member.Disconnect()
			}
			for _, p := range lost {
				if test.isSilent {
					p.SetPaused(true)
				} else {
					p.Kill()
				}
			}
			c.Loop.RunFor(test.requestDelay)
			if test.operation == "end" && test.affectedCount > 1 {
				checkEndIsPendingUntilRetirement(t, c, clients[0])
			} else {
				checkOperationCode(t, c, test.operation, clients[0], "")
			}
		})
	}
}

func TestNoRequestIsConfirmedWhileALostHolderServesTheMember(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*confirmationCaseCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		test := newHolderLossCase(random)
		test.lostRanks, test.affectedCount = chooseValue(random, []int{0}, []int{1}, []int{0, 1}, []int{1, 2}), chooseValue(random, 2, 5)
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c, clients, lost := test.startCall(t)
			hidden := clients[:test.affectedCount]
			if test.losesGateway {
				moveToGateway(c, hidden, c.Gateways[0])
				c.Gateways[0].IsStoreBlocked = true
			}
			for _, member := range hidden {
				member.IsSignallingBlocked = !test.losesGateway
			}
			for _, p := range lost {
				p.BlockedClients = clients[test.affectedCount:]
			}
			cutOffWithoutGateway(c, lost, hidden, !test.isSilent)
			c.Loop.RunFor(test.requestDelay)
			for _, interval := range []time.Duration{5 * time.Second, 40 * time.Second, time.Second} {
				code := runOperation(c, test.operation, hidden[0])
				c.Loop.RunFor(interval)
				isUnconfirmed := code == protocol.ErrorUnavailable || code == controltest.CodePending
				if node := hidden[0].GetMediaNode(); !isUnconfirmed && slices.Contains(lost, node) && hidden[1].GetMediaNode() == node {
					t.Fatalf("the code is %q, although %s serves the member", code, node.Address)
				}
			}
		})
	}
}
