package sdk

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/protocol"
)

const ownID protocol.MemberID = 2

// fixture is a Client in virtual time whose gateway is played by the test.
type fixture struct {
	t           *testing.T
	loop        *eventloop.Loop
	client      *Client
	connections []*fakeConnection
	events      []Event
	// handleDatagram receives what the client sends.
	handleDatagram  func(destination netip.AddrPort, payload []byte)
	portChangeCount int
}

type fakeConnection struct {
	handler  ConnectionHandler
	dialTime eventloop.Time
	sent     []*protocol.ClientMessage
	isClosed bool
}

func (c *fakeConnection) Send(message *protocol.ClientMessage) { c.sent = append(c.sent, message) }
func (c *fakeConnection) Close()                               { c.isClosed = true }

func (f *fixture) Dial(_ uint32, handler ConnectionHandler) Connection {
	f.connections = append(f.connections, &fakeConnection{handler: handler, dialTime: f.loop.Now()})
	return f.getConnection()
}

func (f *fixture) SendDatagram(destination netip.AddrPort, payload []byte) {
	f.handleDatagram(destination, payload)
}

func (f *fixture) ChangePort() { f.portChangeCount++ }

func newFixture(t *testing.T) *fixture {
	return newFixtureOnLoop(t, eventloop.New(eventloop.Time(time.Hour)), rand.New(rand.NewPCG(1, 2)))
}

func newFixtureOnLoop(t *testing.T, loop *eventloop.Loop, random *rand.Rand) *fixture {
	f := &fixture{t: t, loop: loop}
	f.client = New(
		Environment{Loop: f.loop, Random: random, Dialer: f, Socket: f, Crypto: simcrypto.NewSuite(f.loop, random)},
		Config{Token: "token", Publishing: protocol.Publishing{Microphone: true}, HandleEvent: func(event Event) { f.events = append(f.events, event) }},
	)
	f.client.Join()
	return f
}

func newJoinedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	other := protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Camera: true}}
	f.acknowledgeJoin(other, protocol.Member{ID: ownID, Identity: "bob", Publishing: f.client.config.Publishing})
	return f
}

func (f *fixture) getConnection() *fakeConnection { return f.connections[len(f.connections)-1] }

func (f *fixture) receive(message protocol.ServerMessage) {
	f.getConnection().handler.HandleMessage(&message)
}

func (f *fixture) acknowledgeJoin(members ...protocol.Member) {
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{
		MemberID: ownID, ResumeToken: "resume", Members: members, RosterVersion: 2, Rights: protocol.Rights{CanSendData: true},
	}})
}

// reconnect closes the connection from the gateway's side and waits for the next.
func (f *fixture) reconnect() {
	f.getConnection().handler.HandleClose()
	f.loop.RunFor(minBackoff)
}

func getEvents[T Event](f *fixture) (events []T) {
	for _, event := range f.events {
		if typed, ok := event.(T); ok {
			events = append(events, typed)
		}
	}
	return events
}

// getSent returns one field of the messages on the current connection, where it is set.
func getSent[T any](f *fixture, getField func(*protocol.ClientMessage) *T) (fields []T) {
	for _, message := range f.getConnection().sent {
		if field := getField(message); field != nil {
			fields = append(fields, *field)
		}
	}
	return fields
}

func expectEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}
