package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkDataCallbacks reports how long data messages hold a node's control loop in a large room. Each phase's
// figure is its longest callback. Run it with -benchtime 1x.
func BenchmarkDataCallbacks(b *testing.B) {
	const memberCount, senderCount = 5000, 200
	c := controltest.New(b, controltest.Options{MaxParticipants: 100_000})
	var sockets []*controltest.Socket
	for index := range memberCount {
		member, socket := c.NewClient(room), c.Dial(c.Gateways[index%len(c.Gateways)])
		member.Join.Token, member.Join.Attempt, member.Join.IsSignallingOnly = c.SignToken(member.Claims), 1, true
		socket.IsDiscarding = true
		socket.Send(protocol.ClientMessage{Join: &member.Join})
		sockets = append(sockets, socket)
	}
	c.Loop.RunEvery(5*time.Second, func() {
		for _, socket := range sockets {
			socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
		}
	})
	c.Loop.RunFor(6 * time.Second)
	if count := len(c.ReadRoster(room).Members); count != memberCount {
		b.Fatalf("the room has %d members, expected %d", count, memberCount)
	}
	sequence := uint32(0)
	sendFromAll := func(count int, newMessage func(index int) protocol.Data) {
		for range count {
			sequence++
			for index, socket := range sockets[:senderCount] {
				message := newMessage(int(sequence)*senderCount + index)
				message.Sequence, message.FirstPending = sequence, sequence
				socket.Send(protocol.ClientMessage{Data: &message})
			}
		}
	}
	listRecipients := func(first, count int) (ids []protocol.MemberID) {
		for offset := range count {
			ids = append(ids, protocol.MemberID(1+(first+offset)%memberCount))
		}
		return ids
	}
	measurePhase := func(name string, duration time.Duration, start func()) {
		var longest time.Duration
		c.ObserveCallback = func(p *process, duration time.Duration) {
			if p.Node != nil {
				longest = max(longest, duration)
			}
		}
		start()
		c.Loop.RunFor(duration)
		b.ReportMetric(longest.Seconds()*1000, fmt.Sprint("ms/", name))
	}
	measurePhase("idle", 3*time.Second, func() {})
	measurePhase("broadcast", 3*time.Second, func() { sendFromAll(3, func(int) protocol.Data { return protocol.Data{Text: "text"} }) })
	measurePhase("unreliable", 3*time.Second, func() {
		sendFromAll(10, func(int) protocol.Data { return protocol.Data{Text: "text", IsUnreliable: true} })
	})
	measurePhase("addressed", 3*time.Second, func() {
		sendFromAll(75, func(index int) protocol.Data { return protocol.Data{Text: "text", To: listRecipients(index, 1)} })
	})
	measurePhase("many-recipients", 3*time.Second, func() {
		sendFromAll(4, func(index int) protocol.Data {
			return protocol.Data{Text: "text", To: listRecipients(index*7, protocol.MaxRecipientCount)}
		})
	})
	measurePhase("takeover", 5*time.Second, func() { killRoomOwner(c) })
	measurePhase("expiry", 95*time.Second, func() {})
}
