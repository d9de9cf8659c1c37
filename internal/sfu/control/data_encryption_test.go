package control_test

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

var rotatedKey = datakey.Key{Secret: [32]byte{1}, IssueSeconds: 1}

func restartProcesses(processes ...*process) {
	for _, p := range processes {
		p.Restart()
	}
}

func TestNoTransactionHasTheTextOfAMessage(t *testing.T) {
	t.Parallel()
	const text = "a private text that the store must not have"
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		for _, operation := range transaction.Then {
			for _, form := range []string{text, base64.RawStdEncoding.EncodeToString([]byte(text))[:40]} {
				if bytes.Contains(operation.Value, []byte(form)) {
					t.Fatalf("key %q gets the value %q", operation.Key, operation.Value)
				}
			}
		}
	}
	clients[1].IsOffline = true
	clients[0].SendData(text, clients[1].MemberID)
	sendServerData(t, c, clients[1], text)
	// The holders write their copies back.
	loseStore(c, memstore.New())
	c.Loop.RunFor(5 * time.Second)
	restartProcesses(slices.Concat(c.Nodes, c.Gateways)...)
	clients[1].IsOffline = false
	c.Loop.RunFor(8 * time.Second)
	checkDataTexts(t, []string{text, text}, clients[1])
	checkDataGapCount(t, 0, clients...)
}

func TestMessagesSurviveARotationOfTheCertificates(t *testing.T) {
	t.Parallel()
	restartInTurn := func(c *cluster, processes ...*process) {
		for _, p := range processes {
			p.Restart()
			c.Loop.RunFor(2 * time.Second)
		}
	}
	for name, rotate := range map[string]func(c *cluster){
		"nodes first":       func(c *cluster) { restartInTurn(c, slices.Concat(c.Nodes, c.Gateways)...) },
		"gateways first":    func(c *cluster) { restartInTurn(c, slices.Concat(c.Gateways, c.Nodes)...) },
		"all nodes at once": func(c *cluster) { restartProcesses(c.Nodes...) },
		"every process crashes after the first node": func(c *cluster) {
			restartInTurn(c, c.Nodes[0])
			restartProcesses(slices.Concat(c.Nodes, c.Gateways)...)
		},
		"the store is lost, and later every process crashes": func(c *cluster) {
			restartInTurn(c, c.Nodes...)
			loseStore(c, memstore.New())
			c.Loop.RunFor(5 * time.Second)
			restartProcesses(slices.Concat(c.Nodes, c.Gateways)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients, expected := startRoomWithHistory(c)
			c.DataKey = rotatedKey
			rotate(c)
			expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 8*time.Second)...)
			clients[2].IsOffline = false
			c.Loop.RunFor(2 * time.Second)
			checkDataTexts(t, expected, clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}

func TestNodeWithTheEarlierCertificateContinuesARoomAndStoresNoLaterKey(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.DataKey = rotatedKey
	restartProcesses(c.Nodes[1:]...)
	c.Nodes[0].SetPaused(true)
	c.Loop.RunFor(3 * time.Second)
	clients, expected := startRoomWithHistory(c)
	c.Nodes[0].SetPaused(false)
	for _, node := range c.Nodes[1:] {
		node.Kill()
	}
	clients[2].IsOffline = false
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, clients...)
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.DataKeyPrefix)}}
	if stored := c.Database.Apply(read).Entries[0]; len(stored) != 1 {
		t.Fatalf("the store has %d records of keys, expected only that of the later certificate", len(stored))
	}
}

func TestMessagesWhoseKeyNoProcessHasAreAGap(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, _ := startRoomWithHistory(c)
	c.DataKey = rotatedKey
	restartProcesses(slices.Concat(c.Nodes, c.Gateways)...)
	clients[2].IsOffline, clients[0].SendsFirstPending = false, true
	later := sendNumberedData(c, clients[0], "later ", 1, 15*time.Second)
	checkDataTexts(t, later, clients[2])
	checkDataGapCount(t, 1, clients[2])
}
