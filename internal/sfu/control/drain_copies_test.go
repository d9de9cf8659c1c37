package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func drainEveryNode(c *cluster) (haveExited func() bool) { return drainNodes(c, c.Nodes) }

// drainNodes ends each node when its drain is done, and returns a function that reports whether all have ended.
func drainNodes(c *cluster, nodes []*controltest.Process) (haveExited func() bool) {
	runningCount := len(nodes)
	for _, node := range nodes {
		node.Run(func() {
			node.Node.Drain(func() {
				runningCount--
				c.Loop.RunAfter(0, node.Kill)
			})
		})
	}
	return func() bool { return runningCount == 0 }
}

func TestDrainWritesRoomsBackBeforeItEnds(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 3)
	expected := c.ReadRoster(room).Changes
	c.IsStoreDown = true
	haveExited := drainEveryNode(c)
	c.Loop.RunFor(10 * time.Second)
	loseStore(c, memstore.New())
	c.WaitUntil(3*time.Second, "every drain is done", haveExited)
	if changes := c.ReadRoster(room).Changes; !slices.Equal(changes, expected) {
		t.Fatalf("stored changes are %+v, expected %+v", changes, expected)
	}
}

func TestDrainWithoutTheStoreEndsAtItsTimeout(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.WaitUntil(20*time.Second, "every drain is done", drainEveryNode(c))
}

func TestDrainWaitsUntilThePeerHasItsEndedRooms(t *testing.T) {
	for name, test := range map[string]struct{ isPausedFirst, resetsConnection bool }{
		"pause before the transfer": {isPausedFirst: true},
		"pause during the transfer": {},
		"connection reset":          {resetsConnection: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 1})
			client := c.NewClient(room).Start()
			c.WaitUntil(time.Second, "the client has joined", client.IsAttached)
			client.Leave()
			c.Loop.RunFor(10 * time.Second)
			// The drain ends between two periodic checks of the copies.
			c.Loop.RunFor(c.Loop.Now().RoundUp(2*time.Second).Sub(c.Loop.Now()) + 100*time.Millisecond)
			expected, holder, peer := c.ReadRoster(room).Changes, c.Nodes[0], c.AddNode()
			c.Loop.RunFor(500 * time.Millisecond)
			if test.isPausedFirst {
				peer.SetPaused(true)
				c.Loop.RunFor(1200 * time.Millisecond)
			}
			c.ObserveEnvelope = func(_, _ *controltest.Process, envelope *wire.Envelope) {
				if envelope.Replication == nil {
					return
				}
				if c.ObserveEnvelope = nil; test.resetsConnection {
					c.Loop.RunAfter(time.Microsecond, func() { holder.ResetConnection(peer) })
				} else if !test.isPausedFirst {
					peer.SetPaused(true)
				}
			}
			isDrained := false
			holder.Run(func() { holder.Node.Drain(func() { isDrained = true }) })
			if c.Loop.RunFor(3 * time.Second); isDrained && !test.resetsConnection {
				t.Fatal("the drain has ended while the only peer is paused")
			}
			peer.SetPaused(false)
			c.WaitUntil(time.Second, "the drain is done", func() bool { return isDrained })
			holder.Kill()
			loseStore(c, memstore.New())
			c.Loop.RunFor(2 * time.Second)
			if changes := c.ReadRoster(room).Changes; !slices.Equal(changes, expected) {
				t.Fatalf("stored changes are %+v, expected %+v", changes, expected)
			}
		})
	}
}

func newClusterWithEndedRoom(t *testing.T) *cluster {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	client := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the client has joined", client.IsAttached)
	client.Leave()
	c.Loop.RunFor(10 * time.Second)
	return c
}

func checkRoomSurvivesLossOfStore(t *testing.T, c *cluster) {
	t.Helper()
	c.Loop.RunFor(time.Millisecond)
	expected := c.ReadRoster(room).Changes
	loseStore(c, memstore.New())
	c.Loop.RunFor(2 * time.Second)
	if changes := c.ReadRoster(room).Changes; len(expected) == 0 || !slices.Equal(changes, expected) {
		t.Fatalf("stored changes are %+v, expected %+v and at least 1", changes, expected)
	}
}

func TestHoldersThatDrainTogetherWaitForAPausedPeer(t *testing.T) {
	for _, pauseDuration := range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(pauseDuration.String(), func(t *testing.T) {
			c := newClusterWithEndedRoom(t)
			holders := slices.Clone(c.Nodes)
			peer := c.AddNode()
			c.Loop.RunFor(3 * time.Second)
			peer.SetPaused(true)
			c.Loop.RunFor(pauseDuration)
			haveExited := drainNodes(c, holders)
			c.Loop.RunFor(3 * time.Second)
			peer.SetPaused(false)
			c.WaitUntil(2*time.Second, "every drain is done", haveExited)
			checkRoomSurvivesLossOfStore(t, c)
		})
	}
}

func TestDrainedHoldersTransferEndedRoomsToALaterNodeBeforeTheyExit(t *testing.T) {
	for _, startDelay := range []time.Duration{5 * time.Second, time.Minute} {
		t.Run(startDelay.String(), func(t *testing.T) {
			c := newClusterWithEndedRoom(t)
			holders := slices.Clone(c.Nodes)
			for _, holder := range holders {
				holder.Run(func() { holder.Node.Drain(func() {}) })
			}
			c.Loop.RunFor(startDelay)
			c.AddNode()
			c.Loop.RunFor(5 * time.Second)
			c.WaitUntil(time.Second, "every drain is done", drainNodes(c, holders))
			checkRoomSurvivesLossOfStore(t, c)
		})
	}
}

func TestDrainOfEveryHolderWaitsForNoPeer(t *testing.T) {
	c := newClusterWithEndedRoom(t)
	c.WaitUntil(time.Second, "every drain is done", drainEveryNode(c))
}

func TestEndedRoomSurvivesADrainThatReachesItsTimeout(t *testing.T) {
	c := newClusterWithEndedRoom(t)
	holders := slices.Clone(c.Nodes)
	peer := c.AddNode()
	c.Loop.RunFor(3 * time.Second)
	peer.SetBlockedPeers(holders...)
	c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
	checkRoomSurvivesLossOfStore(t, c)
}
