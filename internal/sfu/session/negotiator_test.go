package session_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const fingerprint = "sha-256 00:01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F"

// testMember is an attached member that records the outputs of its Negotiator.
type testMember struct {
	*session.Negotiator
	loop             *eventloop.Loop
	state            wire.MemberState
	standbys         []session.Standby
	offers           []*protocol.Offer
	lastPut          mediaplane.PutSession
	restartCount     int
	moveTimeoutCount int
}

func (m *testMember) GetAttach() *wire.Attach         { return &wire.Attach{AcceptsBeacon: true} }
func (m *testMember) ListStandbys() []session.Standby { return m.standbys }
func (m *testMember) MarkChanged(bool)                {}
func (m *testMember) HandleMoveTimeout()              { m.moveTimeoutCount++ }

func (m *testMember) SendMessage(message protocol.ServerMessage) {
	if message.Offer != nil {
		m.offers = append(m.offers, message.Offer)
	}
}

func newMember(epoch profile.Epoch) *testMember {
	m := &testMember{loop: eventloop.New(eventloop.Time(time.Hour))}
	m.state.Record = roster.Record{Member: protocol.Member{ID: 1}}
	m.Negotiator = session.NewNegotiator(&session.Config{
		Loop: m.loop, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
		Room: mediaplane.RoomKey{Name: "room", Epoch: epoch}, Fingerprint: fingerprint,
		SendCommand: func(command mediaplane.Command) {
			if put, isPut := command.(mediaplane.PutSession); isPut {
				m.lastPut = put
			}
		},
		RunAfterReplication: func(func()) {},
		IsClaimed:           func() bool { return true },
		QueueRestart:        func(*session.Session) { m.restartCount++ },
	}, m, &m.state)
	return m
}

func (m *testMember) answerOffer(offer *protocol.Offer) {
	transport := sdp.Transport{Username: "client", Password: "0123456789012345678901", Fingerprint: fingerprint}
	text := sdp.BuildAnswer(sdp.Answer{Transport: transport}, 0)
	m.GetSession().HandleAnswer(&protocol.Answer{SessionID: offer.SessionID, Generation: offer.Generation, SDP: text})
}

func newConnectedMember(t *testing.T) *testMember {
	t.Helper()
	m := newMember(1)
	m.Start(10, nil)
	m.answerOffer(m.offers[0])
	s := m.GetSession()
	if s.HasPendingOffer() {
		t.Fatal("the answer was not accepted")
	}
	s.HandlePathChange(mediaplane.PathChanged{State: mediaplane.PathNominated, Generation: 1})
	s.HandleReplica(&mediaplane.Replica{})
	s.PublishReplica()
	return m
}

func TestNewSessionIDExceedsThatOfTheClient(t *testing.T) {
	m := newMember(1)
	if action := m.HandleAttach(&wire.Attach{SessionID: 500}); action != session.ActionStart {
		t.Fatalf("expected ActionStart, actual %d", action)
	}
	m.Start(10, nil)
	if id := m.offers[0].SessionID; id != 501 {
		t.Errorf("expected session ID 501, actual %d", id)
	}
}

func TestWorkerKeepsSupersededSessionUntilTheNewestOfferIsAnswered(t *testing.T) {
	m := newConnectedMember(t)
	m.Start(20, nil)
	m.answerOffer(m.offers[0])
	m.UpdateWorker()
	if id := m.lastPut.Key.SessionID; id != 10 {
		t.Errorf("after a stale answer: expected session 10 on the worker, actual %d", id)
	}
	m.answerOffer(m.offers[1])
	if id := m.lastPut.Key.SessionID; id != 20 {
		t.Errorf("after the answer: expected session 20 on the worker, actual %d", id)
	}
}

func TestSilentStandbyDelaysTheRestartOfferOnlyBriefly(t *testing.T) {
	m := newConnectedMember(t)
	m.standbys = []session.Standby{{Epoch: 2, IsLive: true}}
	s := m.GetSession()
	s.AddStandbys()
	s.AddStandbys()
	if m.restartCount != 1 || !s.RestartIfNeeded() || len(m.offers) != 1 {
		t.Fatalf("expected 1 queued restart and no new offer, actual %d and %d offers", m.restartCount, len(m.offers))
	}
	m.loop.RunFor(100 * time.Millisecond)
	if offer := m.offers[len(m.offers)-1]; offer.Generation != 2 || offer.Standby == nil || offer.Standby.Epoch != 2 {
		t.Errorf("expected generation 2 with the standby of epoch 2, actual %+v", offer)
	}
}

func TestInheritedSessionSkipsGenerationsAndAwaitsTheMove(t *testing.T) {
	m := newMember(3)
	m.state = newConnectedMember(t).state
	m.state.Session.StandbyEpochs = []profile.Epoch{2}
	m.Inherit(1)
	if len(m.offers) != 1 || m.offers[0].SessionID != 10 || m.offers[0].Generation != 202 {
		t.Fatalf("expected one offer of session 10 and generation 202, actual %+v", m.offers)
	}
	m.answerOffer(m.offers[0])
	m.loop.RunFor(10 * time.Second)
	if m.moveTimeoutCount != 1 {
		t.Errorf("expected 1 move timeout, actual %d", m.moveTimeoutCount)
	}
}

func TestMoveTimeoutWaitsForAnAnswerOfTheClient(t *testing.T) {
	m := newMember(2)
	m.state = newConnectedMember(t).state
	m.state.Session.StandbyEpochs = []profile.Epoch{2}
	m.Inherit(1)
	m.loop.RunFor(25 * time.Second)
	if m.moveTimeoutCount != 0 || len(m.offers) != 1 {
		t.Fatalf("expected 1 offer and no move timeout, actual %d and %d", len(m.offers), m.moveTimeoutCount)
	}
	m.answerOffer(m.offers[0])
	m.loop.RunFor(2500 * time.Millisecond)
	if m.moveTimeoutCount != 1 {
		t.Errorf("expected 1 move timeout after the answer, actual %d", m.moveTimeoutCount)
	}
}

func TestRejoinRestartsICEOnlyForAPathThatDoesNotAnswer(t *testing.T) {
	working, unreachable := forwarder.Replica{HasInput: true}, forwarder.Replica{HasInput: true, IsUnreachable: true}
	for name, test := range map[string]struct {
		before, after  forwarder.Replica
		expectsRestart bool
	}{
		"working path":                   {working, working, false},
		"path that trails the request":   {unreachable, working, false},
		"unreachable client":             {unreachable, unreachable, true},
		"client that has never sent any": {expectsRestart: true},
	} {
		m := newConnectedMember(t)
		m.GetSession().HandleReplica(&mediaplane.Replica{Media: test.before})
		m.HandleRejoin(&protocol.Rejoin{SessionID: 10, KeepsSession: true})
		if len(m.offers) != 2 || m.offers[1].Generation != 1 {
			t.Fatalf("%s: expected generation 1 again at once, actual %+v", name, m.offers)
		}
		m.loop.RunFor(200 * time.Millisecond)
		m.GetSession().HandleReplica(&mediaplane.Replica{Media: test.after})
		m.loop.RunFor(200 * time.Millisecond)
		if last := m.offers[len(m.offers)-1]; last.Generation > 1 != test.expectsRestart || last.IsRecovery != test.expectsRestart {
			t.Errorf("%s: expectsRestart is %t, and the last offer %+v", name, test.expectsRestart, last)
		}
	}
}

func TestPartialAnswerStartsTheHandshakeAndKeepsTheOfferPending(t *testing.T) {
	m := newMember(1)
	m.Start(10, nil)
	m.state.Session.HasFallback = true
	offer := m.offers[0]
	text := "v=0\r\nm=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=ice-ufrag:client\r\na=ice-pwd:0123456789012345678901\r\n" +
		"a=fingerprint:" + fingerprint + "\r\na=setup:passive\r\n"
	m.GetSession().HandleAnswer(&protocol.Answer{SessionID: offer.SessionID, Generation: offer.Generation, SDP: text})
	if put := m.lastPut; !put.IsAnswerPartial || put.RemoteFingerprint != fingerprint || put.ICE[0].RemoteUsername != "client" {
		t.Fatalf("expected a partial answer's transport on the worker, actual %+v", put)
	}
	if !m.GetSession().HasPendingOffer() || m.state.Session.RemoteFingerprint != "" {
		t.Fatalf("expected a pending offer and no replicated answer, actual %+v", m.state.Session)
	}
	if m.answerOffer(offer); m.lastPut.IsAnswerPartial || m.GetSession().HasPendingOffer() {
		t.Errorf("expected the whole answer to end the negotiation, actual %+v", m.lastPut)
	}
}
