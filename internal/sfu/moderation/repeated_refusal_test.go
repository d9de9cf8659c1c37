package moderation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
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
	t.Parallel()
	m := startMeeting(t, 0, 0)
	const newRoom = "new"
	endRoom := func(g *gateway.Gateway, done func(*protocol.Error)) { g.EndRoom(newRoom, controltest.MapPending(done)) }
	m.checkCallWithKey(0, "first", endRoom, protocol.ErrorNotFound)
	m.StartRoom(newRoom, 1)
	m.checkCallWithKey(1, "first", endRoom, protocol.ErrorNotFound)
}

func TestRepetitionGetsTheFirstRefusalAtANewOwnerAndConnection(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	promotion := command{Action: protocol.ActionPromote, Identity: "late", Rights: hostRight}
	m.checkCommand(m.host, promotion, protocol.ErrorNotFound)
	m.joinAs(promotion.Identity)
	m.killOwner()
	m.host.Disconnect()
	checkEqual(t, "the code of the repetition", protocol.ErrorNotFound, m.repeatCommand(m.host, 1, promotion))
}

func TestRepetitionKeepsTheRefusalFromBeforeAPromotion(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	guest, lock := m.guests[0], command{Action: protocol.ActionLock}
	m.checkCommand(guest, lock, protocol.ErrorForbidden)
	m.runHostCommands(command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight})
	m.killOwner()
	guest.Disconnect()
	checkEqual(t, "the code of the repetition", protocol.ErrorForbidden, m.repeatCommand(guest, 1, lock))
	m.checkCommand(guest, lock, "")
}

func TestRepeatedMessageWithAKeyKeepsItsNotFound(t *testing.T) {
	t.Parallel()
	for _, name := range []string{room, "new"} {
		m := startMeeting(t, 0, 0)
		sendData := func(g *gateway.Gateway, done func(*protocol.Error)) { g.SendData(name, "late", "", "hello", done) }
		m.checkCallWithKey(0, "first", sendData, protocol.ErrorNotFound)
		late := m.NewClient(name)
		late.Claims.Identity = "late"
		m.WaitUntil(time.Second, "the recipient has joined", late.Start().IsConfirmed)
		m.checkCallWithKey(1, "first", sendData, protocol.ErrorNotFound)
		m.checkCallWithKey(1, "second", sendData, "")
		checkEqual(t, "the number of deliveries", 1, countTexts(late, "hello"))
	}
}

func TestRoomThatOnlyStoresAKeyRevokesNothingAndIsDeleted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	m := &meeting{Cluster: c, t: t}
	isStored := func(name string) bool {
		read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GetHeaderKey(name)}}}
		return len(c.Database.Apply(read).Entries[0]) > 0
	}
	endRoom := func(name string) startCallback {
		return func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.EndRoomAndRevoke(name, controltest.MapPending(done))
		}
	}
	for _, name := range []string{room, "\xff", strings.Repeat("x", protocol.MaxNameBytes+1)} {
		m.checkCallWithKey(0, "first", endRoom(name), protocol.ErrorNotFound)
		checkEqual(t, "whether the room is stored", name == room, isStored(name))
	}
	c.WaitUntil(3*roster.Retention, "the room is deleted", func() bool { return !isStored(room) })
}
