package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var largestText = strings.Repeat("x", protocol.MaxDataBytes)

func listDataTexts(member *client) (texts []string) {
	for _, data := range member.Data {
		texts = append(texts, data.Text)
	}
	return texts
}

func listDataAndGaps(socket *controltest.Socket) []protocol.ServerMessage {
	return slices.DeleteFunc(socket.Received, func(message protocol.ServerMessage) bool { return message.Data == nil && message.DataGap == nil })
}

func checkDataTexts(t *testing.T, expected []string, clients ...*client) {
	t.Helper()
	for _, member := range clients {
		if actual := listDataTexts(member); !slices.Equal(actual, expected) {
			t.Fatalf("%s received %q, expected %q", member.Claims.Identity, actual, expected)
		}
	}
}

func checkDataGapCount(t *testing.T, expected int, clients ...*client) {
	t.Helper()
	for _, member := range clients {
		if len(member.DataGaps) != expected {
			t.Fatalf("%s was told of %d gaps, expected %d", member.Claims.Identity, len(member.DataGaps), expected)
		}
	}
}

// removeAcknowledgements leaves the messages with an index. An echo without one only acknowledges a repeat.
func removeAcknowledgements(clients []*client) {
	for _, member := range clients {
		member.Data = slices.DeleteFunc(member.Data, func(data protocol.Data) bool { return data.From == member.MemberID && data.Index == 0 })
	}
}

func killRoomOwner(c *cluster) {
	owner, _ := c.GetRoles(room)
	owner.Kill()
}

func killRoomHolders(c *cluster) {
	for _, node := range append(c.ListStandbys(room), c.ListOwners(room)...) {
		node.Kill()
	}
}

// sendNumberedData sends count messages at intervals, and returns their texts.
func sendNumberedData(c *cluster, sender *client, prefix string, count int, interval time.Duration) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprint(prefix, index))
		sender.SendData(texts[index])
		c.Loop.RunFor(interval)
	}
	return texts
}

func TestNewMessageThatOvertakesTheRepeatsSkipsNone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failNodes   func(*cluster)
		uplinkDelay time.Duration
	}{
		"all holders fail":         {killRoomHolders, 200 * time.Millisecond},
		"owner fails, slow uplink": {killRoomOwner, 7 * time.Second},
	} {
		for _, sendsFirstPending := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, firstPending %t", name, sendsFirstPending), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 5})
				clients := c.StartRoom(room, 2)
				sender := clients[0]
				sender.SendsFirstPending = sendsFirstPending
				expected := sendNumberedData(c, sender, "before ", 3, 50*time.Millisecond)
				sender.UplinkDelay = test.uplinkDelay
				c.Loop.RunAfter(test.uplinkDelay+time.Second, func() { test.failNodes(c) })
				expected = append(expected, sendNumberedData(c, sender, "during ", 400, 25*time.Millisecond)...)
				c.WaitUntil(40*time.Second, "every message is echoed", func() bool { return sender.GetPendingCount() == 0 })
				c.Loop.RunFor(time.Second)
				if actual := listDataTexts(clients[1]); !slices.Equal(actual, expected) {
					t.Fatalf("received %d of %d echoed messages: %q", len(actual), len(expected), actual)
				}
			})
		}
	}
}

func TestEchoFollowsTheCommitWhateverTheStandbysHave(t *testing.T) {
	t.Parallel()
	for _, blockedCount := range []int{1, 2} {
		for _, isStoreDown := range []bool{false, true} {
			for _, duration := range []time.Duration{time.Second, 2500 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d blocked for %s, store down %t", blockedCount, duration, isStoreDown), func(t *testing.T) {
					c := controltest.New(t, controltest.Options{})
					clients := c.StartRoom(room, 2)
					owner, _ := c.GetRoles(room)
					c.IsStoreDown, clients[1].IsOffline = isStoreDown, true
					owner.SetBlockedPeers(c.ListStandbys(room)[:blockedCount]...)
					clients[0].SendData("first")
					c.Loop.RunFor(duration)
					if isEchoed := len(clients[0].Data) > 0; isEchoed == isStoreDown {
						t.Fatalf("isEchoed is %t while isStoreDown is %t", isEchoed, isStoreDown)
					}
					owner.Kill()
					c.IsStoreDown, clients[1].IsOffline = false, false
					c.Loop.RunFor(8 * time.Second)
					checkDataTexts(t, []string{"first"}, clients...)
					checkDataGapCount(t, 0, clients...)
				})
			}
		}
	}
}

func TestOwnerWithoutStandbyEchoesOnlyAfterTheStoreConfirmsIt(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.ListStandbys(room)[0].Kill()
	clients[0].SendData("text")
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, nil, clients...)
	c.IsStoreDown = false
	c.Loop.RunFor(time.Second)
	checkDataTexts(t, []string{"text"}, clients...)
}

func TestStandbyFailureDelaysNoMessage(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 3, 4} {
		for name, failStandby := range map[string]func(*process){"exits": (*process).Kill, "hangs": func(node *process) { node.SetPaused(true) }} {
			t.Run(fmt.Sprint(nodeCount, " nodes, standby ", name), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
				clients := c.StartRoom(room, 2)
				failStandby(c.ListStandbys(room)[0])
				for index := range 20 {
					clients[0].SendData("text")
					c.WaitUntil(50*time.Millisecond, "the message arrives", func() bool { return len(clients[1].Data) > index })
					c.Loop.RunFor(200 * time.Millisecond)
				}
			})
		}
	}
}

func TestOnlyNodeDeliversDataAfterAStoreOutage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	member := c.NewClient(room).Start()
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = true
	expected := sendNumberedData(c, member, "", 2, time.Second)
	checkDataTexts(t, nil, member)
	c.IsStoreDown = false
	c.Loop.RunFor(time.Second)
	checkDataTexts(t, expected, member)
}

func TestFullBacklogDisconnectsSendersAndLosesNothing(t *testing.T) {
	t.Parallel()
	// 126 messages of the largest size fit 4 MiB.
	for messageCount, isDisconnected := range map[int]bool{126: false, 147: true} {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 22)
		c.IsStoreDown = true
		for _, sender := range slices.Repeat(clients[1:], messageCount/21) {
			sender.SendData(largestText, clients[0].MemberID)
		}
		c.Loop.RunFor(2 * time.Second)
		c.IsStoreDown = false
		c.WaitUntil(10*time.Second, "every message arrives", func() bool { return len(clients[0].Data) == messageCount })
		if actual := slices.ContainsFunc(clients, func(member *client) bool { return len(member.Errors) > 0 }); actual != isDisconnected {
			t.Errorf("with %d waiting messages, isDisconnected is %t, expected %t", messageCount, actual, isDisconnected)
		}
		checkDataGapCount(t, 0, clients...)
	}
}

func TestHistorySurvivesAHangOfTheOwnerWhileNoClientAnswers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	bot := c.NewClient(room)
	bot.Join.IsSignallingOnly = true
	bot.Start()
	c.Loop.RunFor(time.Second)
	member.IsOffline = true
	expected := sendNumberedData(c, bot, "", 1, 300*time.Millisecond)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(6 * time.Second)
	member.IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, member)
	checkDataGapCount(t, 0, member, bot)
}

func TestMemberWhoseJoinWasNotReplicatedGetsNoEarlierMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host := c.StartRoom(room, 1)[0]
	sendNumberedData(c, host, "before ", 1, 100*time.Millisecond)
	owner, _ := c.GetRoles(room)
	c.AreStoreRepliesLost = true
	guest := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the join commits", func() bool { return len(c.ReadRoster(room).Members) == 2 })
	owner.Kill()
	c.AreStoreRepliesLost = false
	c.WaitUntil(3*time.Second, "the guest has joined", func() bool { return guest.MemberID != 0 })
	checkDataTexts(t, sendNumberedData(c, host, "after ", 1, time.Second), guest)
}

func TestOnlyMemberThatMissedExpiredMessagesIsTold(t *testing.T) {
	t.Parallel()
	for _, hasTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", hasTakeover), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 4, DataRates: datalog.Rates{BytesPerSecond: 100_000_000}})
			clients := c.StartRoom(room, 20)
			absent, unaddressed, present := clients[0], clients[1], clients[2]
			absent.IsOffline, unaddressed.IsOffline = true, true
			for _, sender := range slices.Repeat(clients[3:], 8) {
				sender.SendData(largestText, absent.MemberID, present.MemberID)
				c.Loop.RunFor(10 * time.Millisecond)
			}
			if c.Loop.RunFor(100 * time.Millisecond); hasTakeover {
				killRoomOwner(c)
			}
			absent.IsOffline, unaddressed.IsOffline = false, false
			c.Loop.RunFor(3 * time.Second)
			killRoomOwner(c)
			c.Loop.RunFor(time.Second)
			checkDataGapCount(t, 0, clients[1:]...)
			if len(present.Data) != 136 || len(absent.Data) != 126 || !slices.Equal(absent.DataGaps, []int{0}) {
				t.Errorf("received %d and %d messages with gaps at %v, expected 136, and 126 after one gap", len(present.Data), len(absent.Data), absent.DataGaps)
			}
		})
	}
}

func TestHistoryExpiresOnTimeWhileItsRoomMoves(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	clients[0].SendData("text")
	for range 4 {
		c.Loop.RunFor(15 * time.Second)
		owner, _ := c.GetRoles(room)
		owner.Restart()
	}
	c.Loop.RunFor(3 * time.Second)
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: clients[1].ResumeToken, Attempt: 99}})
	c.Loop.RunFor(100 * time.Millisecond)
	if actual := listDataAndGaps(socket); len(actual) != 1 || actual[0].DataGap == nil {
		t.Errorf("a resume from the start received %+v after 63 s, expected only a gap", actual)
	}
}

func TestLossOfEveryHolderLosesNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	clients := c.StartRoom(room, 2)
	clients[1].IsOffline = true
	expected := sendNumberedData(c, clients[0], "earlier ", 1, 100*time.Millisecond)
	killRoomHolders(c)
	c.Loop.RunFor(3 * time.Second)
	newcomer := c.NewClient(room).Start()
	c.Loop.RunFor(2 * time.Second)
	killRoomOwner(c)
	clients[1].IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataTexts(t, nil, newcomer)
	checkDataGapCount(t, 0, append(clients, newcomer)...)
}

func TestClientAheadOfItsRoomIsToldAndReceivesLaterMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	clients[1].IsOffline = true
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: clients[1].ResumeToken, Attempt: 9, RosterVersion: clients[1].RosterVersion, DataIndex: 1 << 50,
	}})
	c.Loop.RunFor(200 * time.Millisecond)
	killRoomOwner(c)
	sendNumberedData(c, clients[0], "", 1, 2*time.Second)
	actual := listDataAndGaps(socket)
	if len(actual) != 2 || actual[0].DataGap == nil || actual[1].Data == nil {
		t.Errorf("received %+v, expected a gap and then one message", actual)
	}
}

func TestReplayedMessageNamesItsSenderAndPrecedesTheLeave(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host := c.StartRoom(room, 1)[0]
	host.IsOffline = true
	var visitors []*client
	for range 3 {
		visitor := c.NewClient(room)
		visitor.Join.Name = "Name of " + visitor.Claims.Identity
		visitors = append(visitors, visitor.Start())
		c.Loop.RunFor(300 * time.Millisecond)
		visitor.SendData("text")
		visitor.Leave()
		c.Loop.RunFor(300 * time.Millisecond)
	}
	host.IsOffline = false
	c.WaitUntil(time.Second, "the messages are replayed", func() bool { return len(host.Data) == len(visitors) })
	for index, visitor := range visitors {
		if data := host.Data[index]; data.FromIdentity != visitor.Claims.Identity || data.FromName != visitor.Join.Name {
			t.Errorf("message %d is %+v, expected the identity and name of %s", index, data, visitor.Claims.Identity)
		}
		if version := host.DataVersions[index]; version != uint64(visitor.MemberID) {
			t.Errorf("message %d arrived at roster version %d, expected that of the sender's join, %d", index, version, visitor.MemberID)
		}
	}
}

func TestLeaveWaitsForTheMembersAcceptedMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	version := clients[1].RosterVersion
	c.IsStoreDown = true
	clients[0].SendData("text")
	clients[0].Leave()
	c.Loop.RunFor(300 * time.Millisecond)
	c.IsStoreDown = false
	c.Loop.RunFor(time.Second)
	checkDataTexts(t, []string{"text"}, clients...)
	if !clients[0].HasLeft || clients[1].DataVersions[0] != version {
		t.Errorf("left: %t; the message arrived at roster version %d, expected %d", clients[0].HasLeft, clients[1].DataVersions[0], version)
	}
}
