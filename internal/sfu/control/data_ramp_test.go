package control_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// slowStartPath models a TCP connection that was idle: it carries 14 KB in the first round trip, and twice as much in each further one.
type slowStartPath struct {
	firstRound, byteCount int
}

// addBytes returns the round trips for which a message after byteCount further bytes, sent in round, waits.
func (p *slowStartPath) addBytes(round, byteCount int) (waitCount int) {
	if p.byteCount == 0 {
		p.firstRound = round
	}
	p.byteCount += byteCount
	flightCount := 1
	for 14_000*(1<<flightCount-1) < p.byteCount {
		flightCount++
	}
	return p.firstRound + flightCount - 1 - round
}

func TestDataBurstDelaysDistantHeartbeatsByOneRoundTripAtMost(t *testing.T) {
	t.Parallel()
	const roundTrip, messageCount = 250 * time.Millisecond, 6
	c, _ := startDistantCluster(t, 3, [3]int{250, 250, 250})
	var senders []*client
	for range 8 {
		senders = append(senders, c.NewClient(room).Start())
	}
	c.WaitUntilProtected(10*time.Second, room, len(senders))
	owner, _ := c.GetRoles(room)
	paths, startTime := map[*process]*slowStartPath{}, c.Loop.Now()
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		byteCount := countPayloadBytes(envelope)
		if envelope.Delivery != nil && envelope.Delivery.Cursor.DataIndex != 0 {
			byteCount = len(envelope.Delivery.Payload)
		}
		if source != owner || byteCount == 0 {
			return
		}
		if paths[target] == nil {
			paths[target] = &slowStartPath{}
		}
		if waitCount := paths[target].addBytes(int(c.Loop.Now().Sub(startTime)/roundTrip), byteCount); waitCount > 1 {
			t.Fatalf("a heartbeat to %s waits %d round trips behind data messages, expected at most 1", target.Address, waitCount)
		}
	}
	for _, sender := range senders {
		for range messageCount {
			sender.SendData(strings.Repeat("x", protocol.MaxDataBytes))
		}
	}
	for _, receiver := range senders {
		c.WaitUntil(6*time.Second, "every message has arrived", func() bool { return len(receiver.Data) == messageCount*len(senders) })
	}
}

func TestUnreliableMessagesWaitForTheRamp(t *testing.T) {
	t.Parallel()
	const messageCount = 8
	c, _ := startDistantCluster(t, 3, [3]int{100, 100, 100})
	sender, receiver := c.NewClient(room).Start(), c.NewClient(room).Start()
	c.WaitUntilProtected(10*time.Second, room, 2)
	for range messageCount {
		sender.SendUnreliableData(strings.Repeat("x", 3000))
	}
	waitForDataCount(c, time.Second, messageCount, receiver)
}
