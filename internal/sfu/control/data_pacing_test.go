package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// maxBurstBytes takes 8 ms on a link of 1 Gbit/s.
const maxBurstBytes = 1 << 20

// countPayloadBytes returns the size of the texts that envelope takes to another node.
func countPayloadBytes(envelope *wire.Envelope) (byteCount int) {
	if message := envelope.Payloads; message != nil {
		for _, fragment := range message.Fragments {
			byteCount += len(fragment.Bytes)
		}
	}
	return byteCount
}

// checkDataBursts fails the test if one process sends another over maxBurstBytes of data messages before any reply could arrive.
func checkDataBursts(t *testing.T, c *cluster) {
	type burstKey struct {
		source, target *process
		time           eventloop.Time
	}
	byteCounts := map[burstKey]int{}
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		key := burstKey{source, target, c.Loop.Now()}
		if envelope.Delivery != nil && envelope.Delivery.Cursor.DataIndex != 0 {
			byteCounts[key] += len(envelope.Delivery.Payload)
		}
		byteCounts[key] += countPayloadBytes(envelope)
		if byteCounts[key] > maxBurstBytes {
			t.Fatalf("%s sent %d bytes of data messages to %s at once, the limit is %d", source.Address, byteCounts[key], target.Address, maxBurstBytes)
		}
	}
}

// startSignallingMembers joins count members without media.
func startSignallingMembers(c *cluster, name string, count int) (clients []*client) {
	for range count {
		member := c.NewClient(name)
		member.Join.IsSignallingOnly = true
		clients = append(clients, member.Start())
	}
	c.WaitUntil(5*time.Second, "every member has joined", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return member.MemberID == 0 })
	})
	return clients
}

// sendLargeData has each sender send count messages of the largest size, within the rate limit.
func sendLargeData(c *cluster, senders []*client, count int) {
	for range count {
		for _, sender := range senders {
			sender.SendData(largestText)
			c.Loop.RunFor(400 * time.Millisecond / time.Duration(len(senders)))
		}
	}
}

func waitForDataCount(c *cluster, timeout time.Duration, expected int, clients ...*client) {
	c.WaitUntil(timeout, fmt.Sprintf("every member has %d messages", expected), func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Data) != expected })
	})
}

func setOffline(clients []*client, isOffline bool) {
	for _, member := range clients {
		member.IsOffline = isOffline
	}
}

func TestReplayToManyMembersIsPaced(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startSignallingMembers(c, room, 22)
	checkDataBursts(t, c)
	setOffline(clients[2:], true)
	sendLargeData(c, clients[:2], 24)
	setOffline(clients[2:], false)
	waitForDataCount(c, 2*time.Second, 48, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestHistoriesAreCopiedInTurnsAndSurviveSuccessiveDrains(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	var senders, receivers []*client
	for index := range 6 {
		clients := startSignallingMembers(c, fmt.Sprint("room-", index), 2)
		senders, receivers = append(senders, clients[0]), append(receivers, clients[1])
	}
	checkDataBursts(t, c)
	setOffline(receivers, true)
	sendLargeData(c, senders, 30)
	for _, node := range c.Nodes {
		isDrained := false
		node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
		c.WaitUntil(5*time.Second, "the drain ends", func() bool { return isDrained })
		node.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	setOffline(receivers, false)
	waitForDataCount(c, 2*time.Second, 30, receivers...)
	checkDataGapCount(t, 0, receivers...)
	checkTakeoverCount(t, c, 0)
}

// startSlowReader returns the members of a room, of which the first receives 25 KB a second.
func startSlowReader(c *cluster, senderCount int) []*client {
	reader := c.NewClient(room)
	reader.Join.IsSignallingOnly, reader.BytesPerSecond = true, 25_000
	return append([]*client{reader.Start()}, startSignallingMembers(c, room, senderCount)...)
}

func TestRosterOvertakesTheDataBacklogOfASlowReader(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startSlowReader(c, 3)
	reader := clients[0]
	sendLargeData(c, clients[1:], 8)
	version := reader.RosterVersion
	clients[1].Publish(protocol.Publishing{})
	c.WaitUntil(1500*time.Millisecond, "the slow reader has the update", func() bool { return reader.RosterVersion > version })
	waitForDataCount(c, 40*time.Second, 24, reader)
	if reader.Join.Attempt != 1 {
		t.Errorf("the slow reader made %d connections, expected 1", reader.Join.Attempt)
	}
}

func TestMessagesDoNotExpireByAgeWhileAClientReadsThem(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startSlowReader(c, 4)
	sendLargeData(c, clients[1:], 20)
	waitForDataCount(c, 2*time.Minute, 80, clients[0])
	checkDataGapCount(t, 0, clients...)
}

func TestSlowReaderIsToldOfExpiredMessagesAndGetsItsEchoes(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startSlowReader(c, 4)
	reader := clients[0]
	sendLargeData(c, clients[1:], 5)
	reader.SendData("own")
	sendLargeData(c, clients[1:], 35)
	c.WaitUntil(10*time.Second, "the slow reader has its echo and a gap", func() bool { return reader.GetPendingCount() == 0 && len(reader.DataGaps) > 0 })
	checkDataGapCount(t, 0, clients[1:]...)
}
