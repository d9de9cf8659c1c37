package moderation_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRepetitionWithAKeyKeepsItsNotFound(t *testing.T) {
	t.Parallel()
	const identity = "late"
	newCall := func(sent command) startCallback {
		return func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.RunCommand(room, sent, controltest.MapPending(done))
		}
	}
	for name, start := range map[string]startCallback{
		"lock":    newCall(command{Action: protocol.ActionLock}),
		"block":   newCall(command{Action: protocol.ActionBlock, Identity: identity, Sources: microphone}),
		"promote": newCall(command{Action: protocol.ActionPromote, Identity: identity, Rights: hostRight}),
		"mute": func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.MuteMember(room, identity, microphone, controltest.MapPending(done))
		},
		"mute-all": func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.MuteAll(room, microphone, controltest.MapPending(done))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMeeting(t, 0, 0)
			if name == "lock" || name == "mute-all" {
				m.leaveRoom(m.host)
			}
			m.checkCallWithKey(0, "first", start, protocol.ErrorNotFound)
			m.joinAs(identity)
			m.killOwner()
			version := m.ReadHeader(room).Version
			m.checkCallWithKey(1, "first", start, protocol.ErrorNotFound)
			checkEqual(t, "the roster's version", version, m.ReadHeader(room).Version)
			m.checkCallWithKey(1, "second", start, "")
		})
	}
}

func TestRepetitionWithAKeySparesTheFirstMeetingOfARoom(t *testing.T) {
	expectedfailure.Mark(t, "a room that does not exist stores no key")
	m := startMeeting(t, 0, 0)
	const newRoom = "new"
	endRoom := func(g *gateway.Gateway, done func(*protocol.Error)) { g.EndRoom(newRoom, controltest.MapPending(done)) }
	m.checkCallWithKey(0, "first", endRoom, protocol.ErrorNotFound)
	m.StartRoom(newRoom, 1)
	m.checkCallWithKey(1, "first", endRoom, protocol.ErrorNotFound)
}

func TestRepetitionGetsTheFirstRefusalAtANewOwnerAndConnection(t *testing.T) {
	expectedfailure.Mark(t, "only the owner's and the connection's memory have a refusal")
	m := startMeeting(t, 0, 0)
	promotion := command{Action: protocol.ActionPromote, Identity: "late", Rights: hostRight}
	m.checkCommand(m.host, promotion, protocol.ErrorNotFound)
	m.joinAs(promotion.Identity)
	m.killOwner()
	m.host.Disconnect()
	checkEqual(t, "the code of the repetition", protocol.ErrorNotFound, m.repeatCommand(m.host, 1, promotion))
}
