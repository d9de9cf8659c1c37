package session

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const inheritedID = 7

// recordingHost is the Host of an attached member in a room without standbys.
type recordingHost struct{ messages []protocol.ServerMessage }

func (h *recordingHost) SendMessage(message protocol.ServerMessage) {
	h.messages = append(h.messages, message)
}

func (*recordingHost) IsAttached() bool                    { return true }
func (*recordingHost) SendCommand(mediaplane.Command)      {}
func (*recordingHost) AllocateSessionID(bool) uint64       { return inheritedID + 1 }
func (*recordingHost) ListStandbys() []Standby             { return nil }
func (*recordingHost) MarkChanged(bool)                    {}
func (*recordingHost) RunAfterReplication(callback func()) { callback() }

// attachToNewOwner returns the messages to a client that resumes with clientSessionID after a takeover.
func attachToNewOwner(clientSessionID uint64) []protocol.ServerMessage {
	member := &wire.MemberState{Session: wire.SessionState{
		ID: inheritedID, RemoteFingerprint: "fingerprint", ICE: wire.ICEGeneration{RemoteUsername: "client"},
		StandbyEpochs: []profile.Epoch{2}, Replica: &wire.SessionReplica{},
	}}
	member.Session.Replica.Media.Encodings.Camera = []protocol.Encoding{{IsActive: true}}
	host, loop := &recordingHost{}, eventloop.New(eventloop.Time(time.Hour))
	negotiator := NewNegotiator(Config{
		Loop: loop, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
		Room: mediaplane.RoomKey{Epoch: 2}, Restarts: NewRestartQueue(loop, 1), IsMediaSilent: func() bool { return false },
	}, host, member)
	negotiator.InheritSession(1, protocol.Takeover{Epoch: 2})
	negotiator.HandleAttach(clientSessionID, false)
	return host.messages
}

func TestNewOwnerRepeatsTheInheritedEncodings(t *testing.T) {
	messages := attachToNewOwner(inheritedID)
	if !slices.ContainsFunc(messages, func(message protocol.ServerMessage) bool {
		return message.Encodings != nil && message.Encodings.Camera[0].IsActive
	}) {
		t.Errorf("expected encodings with an active camera layer, actual %+v", messages)
	}
}

func TestResumeThatPredatesTheAnswerKeepsTheSession(t *testing.T) {
	for clientSessionID, expected := range map[uint64]bool{0: true, inheritedID - 1: false, inheritedID + 1: true} {
		actual := slices.ContainsFunc(attachToNewOwner(clientSessionID), func(message protocol.ServerMessage) bool {
			return message.Offer != nil && message.Offer.SessionID > inheritedID
		})
		if actual != expected {
			t.Errorf("clientSessionID %d: expected a new session %t, actual %t", clientSessionID, expected, actual)
		}
	}
}
