package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// emulateOlderPeers makes each node appear to its peers as one of commit 7f5a4ee, which answers no HistoryRequest.
func emulateOlderPeers(c *cluster) {
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) { envelope.HistoryRequest = nil }
	c.Loop.RunEvery(100*time.Millisecond, func() { removeStoreFormats(c) })
}

func TestRecoveryDoesNotWaitForTheLogOfAnOlderNode(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 3})
	clients := startMixedRoom(c, 0)
	expected := sendNumberedData(c, clients[0], "earlier ", 1, time.Second)
	emulateOlderPeers(c)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(2 * time.Second)
	expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 3*time.Second)...)
	checkDataTexts(t, expected, clients[1])
	checkDataGapCount(t, 1, clients[1])
}

func TestBackfillDoesNotWaitForAnOlderNode(t *testing.T) {
	t.Run("from the start", func(t *testing.T) {
		c := controltest.New(t, controltest.Options{})
		emulateOlderPeers(c)
		checkLostHistoryIsReported(t, c, func(*cluster) {})
	})
	t.Run("from the takeover", func(t *testing.T) {
		checkLostHistoryIsReported(t, controltest.New(t, controltest.Options{}), emulateOlderPeers)
	})
}
