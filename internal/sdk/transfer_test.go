package sdk

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// newRejoiningCall returns a call whose rejoin has no offer yet, although its media arrives.
func newRejoiningCall(t *testing.T) *call {
	c := newCall(t)
	c.owner.isStopped = true
	c.runWithHeartbeats(time.Second, true)
	c.owner.isStopped = false
	c.runWithHeartbeats(500*time.Millisecond, true)
	expectEqual(t, "is rejoining", true, c.client.supervisor.watchdog.IsRejoining())
	return c
}

func (c *call) receiveFragment() {
	c.receive(protocol.ServerMessage{Fragment: &protocol.Fragment{Text: strings.Repeat("x", protocol.FragmentBytes)}})
}

func (c *call) receiveData(from protocol.MemberID, sequence uint32, byteCount int) {
	c.receive(protocol.ServerMessage{Data: &protocol.Data{From: from, Sequence: sequence, Text: strings.Repeat("x", byteCount)}})
}

func (c *call) sendLargeMessage() {
	expectEqual(c.t, "SendData error", nil, c.client.SendData("", strings.Repeat("x", 32_000), nil))
}

func TestBulkTransferKeepsItsConnectionDuringARejoin(t *testing.T) {
	for name, advanceTransfer := range map[string]func(c *call, sequence uint32){
		"fragments":      func(c *call, _ uint32) { c.receiveFragment() },
		"whole messages": func(c *call, sequence uint32) { c.receiveData(1, sequence, 4000) },
		"upload": func(c *call, sequence uint32) {
			c.sendLargeMessage()
			c.receiveData(ownID, sequence-1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRejoiningCall(t)
			for index := range uint32(10) {
				advanceTransfer(c, index+1)
				c.loop.RunFor(1500 * time.Millisecond)
			}
			expectEqual(t, "connection count", 1, len(c.connections))
		})
	}
}

func TestBulkTransferDoesNotDelayTheNextDialWithoutMedia(t *testing.T) {
	c := newRejoiningCall(t)
	c.receiveFragment()
	c.owner.isStopped = true
	c.loop.RunFor(probeInterval + replyTimeout + pollInterval)
	expectEqual(t, "connection count", 2, len(c.connections))
}

func TestShortMessageDoesNotDelayTheNextDial(t *testing.T) {
	c := newRejoiningCall(t)
	c.receiveData(1, 1, 200)
	c.loop.RunFor(probeInterval + replyTimeout + pollInterval)
	expectEqual(t, "connection count", 2, len(c.connections))
}

func TestUploadWithoutEchoesLeavesAGatewayThatLacksTheOwner(t *testing.T) {
	c := newRejoiningCall(t)
	for range 7 {
		c.sendLargeMessage()
		c.runWithHeartbeats(500*time.Millisecond, false)
	}
	expectEqual(t, "connection count", 2, len(c.connections))
}
