package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startDataClient joins a member without media whose only gateway is gateway.
func startDataClient(c *cluster, gateway *process) *client {
	member := c.NewClient(room)
	member.Join.IsSignallingOnly, member.OnlyGateway = true, gateway
	member.Start()
	c.WaitUntil(3*time.Second, "the member has joined", func() bool { return member.MemberID != 0 })
	return member
}

// echoAfterUnclaimedTakeover lets the owner echo a message after its standbys have taken over without the
// store. The sender leaves before the partition ends. It returns a member on the standbys' side.
func echoAfterUnclaimedTakeover(t *testing.T) *client {
	c := controltest.New(t, controltest.Options{NodeCount: 3, ZoneCount: 1})
	sender, receiver := startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])
	c.Loop.RunFor(2 * time.Second)
	owner, _ := c.GetRoles(room)
	farSide := append(c.ListStandbys(room), c.Gateways[1:]...)
	setPartition := func(blocked ...*process) {
		owner.SetBlockedPeers(blocked...)
		c.Gateways[0].SetBlockedPeers(blocked...)
		for _, farProcess := range farSide {
			farProcess.IsStoreBlocked = len(blocked) > 0
		}
	}
	setPartition(farSide...)
	sender.SendData("text")
	sender.Leave()
	c.WaitUntil(6*time.Second, "the sender has left, and a standby has taken over", func() bool { return sender.HasLeft && len(c.ListOwners(room)) == 2 })
	setPartition()
	c.Loop.RunFor(10 * time.Second)
	return receiver
}

func TestClaimAfterTheOwnerHasEchoedAloneKeepsTheMessage(t *testing.T) {
	t.Parallel()
	receiver := echoAfterUnclaimedTakeover(t)
	checkDataTexts(t, []string{"text"}, receiver)
	checkDataGapCount(t, 0, receiver)
}

func TestStandbyWithTheHistoryReportsNoGapAfterTheOtherWasFenced(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.ListStandbys(room)[1].SetPaused(true)
	expected := sendNumberedData(c, clients[0], "", 1, 4*time.Second)
	killRoomOwner(c)
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestResetConnectionDoesNotCountAsTheExitOfAStandby(t *testing.T) {
	t.Parallel()
	for _, isGatewayCutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway cut off ", isGatewayCutOff), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			sender, receiver := startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])
			c.Loop.RunFor(2 * time.Second)
			owner, first := c.GetRoles(room)
			nearSide, farSide := []*process{owner}, []*process{first}
			if isGatewayCutOff {
				nearSide, farSide = append(nearSide, c.ListStandbys(room)[1], c.Gateways[0]), append(farSide, c.Gateways[1])
			}
			for _, nearProcess := range nearSide {
				nearProcess.RefusedPeers, nearProcess.IsStoreBlocked = farSide, true
			}
			c.Loop.RunFor(300 * time.Millisecond)
			expected := sendNumberedData(c, sender, "", 1, time.Second)
			checkDataTexts(t, nil, sender)
			owner.Kill()
			for _, nearProcess := range nearSide {
				nearProcess.RefusedPeers, nearProcess.IsStoreBlocked = nil, false
			}
			c.Loop.RunFor(8 * time.Second)
			checkDataTexts(t, expected, sender, receiver)
		})
	}
}

func TestMemberWhoseJoinWasNotReplicatedMissesNoLaterMessage(t *testing.T) {
	t.Parallel()
	for _, hasSecondTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("second takeover ", hasSecondTakeover), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			host := c.StartRoom(room, 1)[0]
			sendNumberedData(c, host, "before ", 1, 100*time.Millisecond)
			owner, first := c.GetRoles(room)
			c.AreStoreRepliesLost = true
			guest := c.NewClient(room).Start()
			c.WaitUntil(time.Second, "the join commits", func() bool { return len(c.ReadRoster(room).Members) == 2 })
			owner.Kill()
			c.IsStoreDown, c.AreStoreRepliesLost = true, false
			expected := sendNumberedData(c, host, "after ", 1, 2*time.Second)
			if hasSecondTakeover {
				first.Kill()
				c.Loop.RunFor(2 * time.Second)
			} else {
				c.Loop.RunFor(65 * time.Second)
			}
			c.IsStoreDown = false
			c.Loop.RunFor(10 * time.Second)
			checkDataTexts(t, expected, guest)
			checkDataGapCount(t, 0, guest)
		})
	}
}

func TestCrashOfARecoveredRoomsOwnerLosesNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	clients := c.StartRoom(room, 2)
	clients[1].IsOffline = true
	expected := sendNumberedData(c, clients[0], "earlier ", 1, 100*time.Millisecond)
	killRoomHolders(c)
	var claimer *process
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if claimer == nil && envelope.Replication != nil && envelope.Replication.IsSnapshot {
			claimer = source
		}
		if envelope.ReplicationAck != nil && claimer != nil {
			c.ObserveEnvelope = nil
			c.Loop.RunAfter(0, claimer.Kill)
		}
	}
	c.WaitUntil(5*time.Second, "a standby has acknowledged the snapshot", func() bool { return c.ObserveEnvelope == nil })
	clients[1].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestInventedIndexIsReportedOnlyToItsMember(t *testing.T) {
	t.Parallel()
	for _, hasTakeover := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 2)
		sendNumberedData(c, clients[0], "", 1, 100*time.Millisecond)
		if clients[1].IsOffline = true; hasTakeover {
			killRoomOwner(c)
			c.Loop.RunFor(5 * time.Second)
		}
		lastIndex := clients[0].Data[0].Index
		for attempt, index := range []uint64{1 << 50, 1<<50 + 1, lastIndex + 1, lastIndex + 1000, lastIndex + 1<<30, lastIndex + 1<<31} {
			socket := c.Dial(c.Gateways[0])
			socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
				ResumeToken: clients[1].ResumeToken, Attempt: uint32(9 + attempt), RosterVersion: clients[1].RosterVersion, DataIndex: index,
			}})
			c.Loop.RunFor(time.Second)
			if actual := listDataAndGaps(socket); len(actual) == 0 || actual[0].DataGap == nil {
				t.Fatalf("a resume with dataIndex %d received %+v, expected a gap first", index, actual)
			}
		}
		checkDataGapCount(t, 0, clients[0])
	}
}
