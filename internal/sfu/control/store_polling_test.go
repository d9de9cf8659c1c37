package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRoomsShareTheirStoreReadsWhileGatewaysAreSilent(t *testing.T) {
	t.Parallel()
	const roomCount, nodeCount, seconds, roundsPerSecond = 300, 3, 2, 4
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: 2, MaxParticipants: 4 * roomCount})
	for index := range roomCount {
		client := c.NewClient(fmt.Sprint("room-", index))
		client.Join.AcceptsBeacon = true
		client.Start()
		c.Loop.RunFor(7 * time.Millisecond)
	}
	c.Loop.RunFor(3 * time.Second)
	for _, gateway := range c.Gateways {
		gateway.SetPaused(true)
	}
	c.Loop.RunFor(1500 * time.Millisecond)
	transactionCount, keyCount, readCounts := 0, 0, map[string]int{}
	c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		isProof := false
		for _, operation := range transaction.Then {
			if operation.Kind == store.Get && strings.HasPrefix(operation.Key, schema.HeaderPrefix) && operation.End == "" {
				readCounts[operation.Key]++
				isProof = true
			}
		}
		if isProof {
			transactionCount, keyCount = transactionCount+1, keyCount+len(transaction.Then)
		}
	}
	c.Loop.RunFor(seconds * time.Second)
	t.Logf("%d transactions with %d keys in %d s", transactionCount, keyCount, seconds)
	if transactionCount > 2*roundsPerSecond*nodeCount*seconds || keyCount > roomCount*roundsPerSecond*seconds*11/10 {
		t.Errorf("%d transactions with %d keys, expected at most 8 a second for each node, and one key for each proof", transactionCount, keyCount)
	}
	for index := range roomCount {
		if count := readCounts[schema.GetHeaderKey(fmt.Sprint("room-", index))]; count < roundsPerSecond*seconds {
			t.Fatalf("room %d has %d proofs, expected %d", index, count, roundsPerSecond*seconds)
		}
	}
}
