package forwarder

import (
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// Engine holds what the rooms of one event loop share: buffers, counters and the egress budget.
type Engine struct{ Counters Counters }

// NewEngine returns an Engine that sets its timers on loop.
func NewEngine(loop *eventloop.Loop) *Engine { return &Engine{} }

// SetEgressLimit caps the total bitrate to all receivers; 0 means no limit.
func (e *Engine) SetEgressLimit(limit bwe.Bitrate) {}

// GetEgressDemand returns what the receivers would take with no egress limit.
func (e *Engine) GetEgressDemand() bwe.Bitrate { return 0 }

// Room forwards media between its participants. Only an owner has one.
type Room struct{}

// NewRoom returns an empty Room.
func (e *Engine) NewRoom(config RoomConfig) *Room { return &Room{} }

// Close removes every participant.
func (r *Room) Close() {}

// Participant is one media session in a Room.
type Participant struct{}

// AddParticipant adds a session whose SRTP keys are known. The member must not have another.
func (r *Room) AddParticipant(config ParticipantConfig, output Output) *Participant {
	return &Participant{}
}

// Remove ends the session. Its Output receives no further call.
func (p *Participant) Remove() {}

// SetConnected starts or stops sending. A new Participant is not connected.
// Connect it once the client has acknowledged the nomination or sent SRTP.
func (p *Participant) SetConnected(isConnected bool) {}

// SetPublishing declares which sources the member has turned on.
func (p *Participant) SetPublishing(publishing protocol.Publishing) {}

// SetSubscription replaces the tiles that the member shows.
func (p *Participant) SetSubscription(subscription protocol.Subscription) {}

// HandleRTP takes one decrypted RTP packet, which it does not retain.
func (p *Participant) HandleRTP(packet []byte) {}

// HandleRTCP takes one decrypted compound RTCP packet, which it does not retain.
func (p *Participant) HandleRTCP(packet []byte) {}

// ChargeControlBytes counts an IP packet of size bytes that the transport sent
// by itself, such as STUN, against the participant's budget.
func (p *Participant) ChargeControlBytes(size int) {}

// GetReplica returns a copy of the state that a standby needs.
func (p *Participant) GetReplica() Replica { return Replica{} }

// GetStats explains the participant's current quality.
func (p *Participant) GetStats() ParticipantStats { return ParticipantStats{} }
