package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// crashOtherNodes restarts each node except those of excluded, all at once and without a drain.
func crashOtherNodes(c *cluster, excluded ...*process) {
	for _, node := range c.Nodes {
		if !slices.Contains(excluded, node) {
			node.Restart()
		}
	}
}

func TestOutdatedOwnerRevivesNobodyAfterEveryLaterCopyIsDestroyed(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"remove", "end"} {
		for _, survivors := range []string{"gateways", "a node without a copy"} {
			t.Run(fmt.Sprintf("%s, %s", operation, survivors), func(t *testing.T) {
				t.Parallel()
				c, member, owner := endRoomBesidePausedOwner(t, operation)
				bystander := c.AddNode()
				c.Loop.RunFor(time.Second)
				c.IsStoreDown = true
				if survivors == "gateways" {
					crashOtherNodes(c, owner)
				} else {
					crashOtherNodes(c, owner, bystander)
					for _, gateway := range c.Gateways {
						gateway.Restart()
					}
				}
				resetAllConnections(c, owner)
				checkRoomStaysEnded(t, c, memstore.New(), member)
			})
		}
	}
}

func TestOutdatedDiskThatIsTheOnlySurvivorRevivesNobody(t *testing.T) {
	expectedfailure.Mark(t, "no process remembers the removal, so the state equals that after a restart without a loss")
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	image := c.Database.Clone()
	checkOperationCode(t, c, "remove", member, "")
	restartWithStore(c, image)
	c.Loop.RunFor(5 * time.Second)
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], member)
}

func TestMembersLearnThatOnlyAnOutdatedCopyIsLeft(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	members := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "remove", members[0], "")
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = true
	crashOtherNodes(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), members[0])
	c.Loop.RunFor(5 * time.Second)
	checkLeaveReason(t, members[1], protocol.LeaveRosterLost)
	checkLeaveReason(t, members[2], protocol.LeaveRosterLost)
}

func TestDroppedOwnerRestoresARoomThatHasNotChangedSince(t *testing.T) {
	t.Parallel()
	c, _, owner := endRoomBesidePausedOwner(t)
	c.IsStoreDown = true
	crashOtherNodes(c, owner)
	resetAllConnections(c, owner)
	owner.SetPaused(false)
	checkRoomSurvivesLossOfStore(t, c)
	checkMemberCount(t, c, 3)
}

func TestStandbyThatFailsJustBeforeTheReleaseRevivesNobody(t *testing.T) {
	t.Parallel()
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("isDrained ", isDrained), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{NodeCount: 2})
			member := c.StartRoom(room, 1)[0]
			owner, standby := c.GetRoles(room)
			standby.SetPaused(true)
			owner.SetBlockedPeers(standby)
			member.Leave()
			c.WaitUntil(time.Second, "the member has left", func() bool { return member.HasLeft })
			if isDrained {
				restartOtherNodes(c, standby)
			} else {
				c.Loop.RunFor(10 * time.Second)
				owner.Restart()
			}
			resetAllConnections(c, standby)
			owner.SetBlockedPeers()
			checkRoomStaysEnded(t, c, memstore.New(), member)
		})
	}
}

func TestOutdatedOwnerRevivesNobodyAfterALaterMeetingOnOtherNodes(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	earlierNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == owner })
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	for _, node := range earlierNodes {
		node.SetPaused(true)
	}
	c.AddNode()
	c.AddNode()
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "end", c.StartRoom(room, 2)[0], "")
	c.Loop.RunFor(10 * time.Second)
	for _, node := range earlierNodes {
		node.SetPaused(false)
	}
	c.Loop.RunFor(5 * time.Second)
	stopNodes(c, earlierNodes...)
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

func TestOutdatedCopyConfirmsNoLaterStateOfARolledBackStore(t *testing.T) {
	t.Parallel()
	c, _, owner := endRoomBesidePausedOwner(t)
	member := c.NewClient(room).Start()
	c.Loop.RunFor(time.Second)
	image := c.Database.Clone()
	checkOperationCode(t, c, "end", member, "")
	c.Loop.RunFor(10 * time.Second)
	c.IsStoreDown = true
	crashOtherNodes(c, owner)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, image, member)
}

func TestOutdatedOwnerRevivesNobodyAfterASecondLoss(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	for range 2 {
		resetAllConnections(c, owner)
		checkRoomStaysEnded(t, c, memstore.New(), member)
		owner.SetPaused(true)
		crashOtherNodes(c, owner)
		for _, gateway := range c.Gateways {
			gateway.Restart()
		}
		c.Loop.RunFor(time.Minute)
	}
}

// The peer has no grant, so no header names it.
func TestCopyThatWasSentDuringAStoreOutageRevivesNobody(t *testing.T) {
	t.Parallel()
	for _, pauseDuration := range []time.Duration{time.Minute, 4 * roster.Retention} {
		t.Run(fmt.Sprint("pause of ", pauseDuration), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{NodeCount: 1})
			member, owner := c.NewClient(room).Start(), c.Nodes[0]
			c.WaitUntil(time.Second, "the member has joined", member.IsAttached)
			peer := c.AddNode()
			owner.SetBlockedPeers(peer)
			c.Loop.RunFor(time.Second)
			c.IsStoreDown = true
			owner.SetBlockedPeers()
			isCopySent := false
			c.ObserveEnvelope = func(_, target *process, envelope *wire.Envelope) {
				if message := envelope.Replication; target == peer && message != nil && message.Roster != nil {
					peer.SetPaused(true)
					isCopySent = true
				}
			}
			c.WaitUntil(10*time.Second, "the owner has sent a copy", func() bool { return isCopySent })
			c.ObserveEnvelope = nil
			c.Loop.RunFor(10 * time.Millisecond)
			owner.Restart()
			c.IsStoreDown = false
			c.Loop.RunFor(5 * time.Second)
			checkOperationCode(t, c, "end", member, "")
			restartOtherNodes(c, peer)
			c.Loop.RunFor(pauseDuration)
			checkRoomStaysEnded(t, c, memstore.New(), member)
		})
	}
}

func TestHolderThatWasPausedBeyondTheRetentionRestoresItsRoom(t *testing.T) {
	t.Parallel()
	for rank := range 3 {
		t.Run(fmt.Sprint("rank ", rank), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			c.StartRoom(room, 3)
			survivor := append(c.ListOwners(room), c.ListStandbys(room)...)[rank]
			c.IsStoreDown = true
			survivor.SetPaused(true)
			crashOtherNodes(c, survivor)
			c.Loop.RunFor(roster.Retention + 2*time.Minute)
			survivor.SetPaused(false)
			loseStore(c, memstore.New())
			c.Loop.RunFor(2 * time.Second)
			checkMemberCount(t, c, 3)
		})
	}
}

// No process can know that the roster has passed the survivor's copy. This is outside the fault model.
func TestMembersLearnOfAChangeThatWasLostWithEveryTrace(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	members := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "remove", members[0], "")
	previousID, seenVersion := c.ReadGeneration().ID, members[1].RosterVersion
	members[1].IsOffline, c.IsStoreDown = true, true
	crashOtherNodes(c, owner)
	for _, gateway := range c.Gateways {
		gateway.Restart()
	}
	resetAllConnections(c, owner)
	// A restart of the watch loses its undelivered events, which this simulation does not.
	c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Delete, schema.TombstonePrefix)}})
	owner.SetPaused(false)
	loseStore(c, memstore.New())
	c.Loop.RunFor(2 * time.Second)
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: members[1].ResumeToken, Attempt: 1000, RosterVersion: seenVersion,
	}})
	c.WaitUntil(5*time.Second, "the resume is confirmed", func() bool { return slices.ContainsFunc(socket.Received, isConfirmedJoined) })
	joined := socket.Received[slices.IndexFunc(socket.Received, isConfirmedJoined)].Joined
	if !joined.IsReset || joined.Generation == previousID {
		t.Fatalf("received %+v, expected a reset in another generation than %s", joined, previousID)
	}
}
