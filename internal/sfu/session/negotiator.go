// Package session is the owner's side of a member's media signalling: offers, ICE generations and rejoins.
package session

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// moveTimeout is how long a client has to acknowledge a takeover. The client's watchdog normally acts first.
	// A shorter timeout replaces the sessions of clients whose own link is out for a few seconds.
	moveTimeout = 10 * time.Second
	// A rejoin request within repeatPeriod of the previous one needs no further ICE restart.
	repeatPeriod = 3500 * time.Millisecond
	// maxClientSessionID leaves space below the protocol's limit of 2^53.
	maxClientSessionID = 1 << 52
	// generationsPerEpoch exceeds the number of ICE generations that a superseded owner may still issue.
	generationsPerEpoch = 100
)

// Host is what a Negotiator needs from the owner of its member.
type Host interface {
	// IsAttached reports whether the client has a signalling connection.
	IsAttached() bool
	// SendMessage drops message if it has none.
	SendMessage(message protocol.ServerMessage)
	SendCommand(command mediaplane.Command)
	// AllocateSessionID returns a number above those of all earlier calls, and of all earlier owners.
	AllocateSessionID(isRejoin bool) uint64
	// ListStandbys returns the room's standbys in epoch order.
	ListStandbys() []Standby
	// MarkChanged schedules the replication of the member's state.
	MarkChanged(isUrgent bool)
	// RunAfterReplication calls callback once every standby has that state or has failed.
	RunAfterReplication(callback func())
}

// Standby is one standby's relation to the member's session.
type Standby struct {
	Epoch      profile.Epoch
	Candidates []mediaplane.Candidate
	// IsLive means that the standby holds the room and answers.
	IsLive bool
	// CanReach means that it has checked a path to the client, and HasChecked that the path is of the newest generation.
	CanReach, HasChecked bool
}

// Config is what the Negotiators of one room have in common.
type Config struct {
	Loop *eventloop.Loop
	// Random supplies ICE passwords.
	Random *rand.Rand
	Logger *slog.Logger
	Room   mediaplane.RoomKey
	// Candidates and Fingerprint are those of this node.
	Candidates  []mediaplane.Candidate
	Fingerprint string
	Restarts    *RestartQueue
	// IsMediaSilent reports whether this node hears none of its clients.
	IsMediaSilent func() bool
}

// Negotiator signals the successive media sessions of one member.
type Negotiator struct {
	config Config
	host   Host
	// member is the replicated state. The Negotiator writes only its Session.
	member *wire.MemberState
	// current is nil while the member has no session.
	current *localState
	lastID  uint64
	// supersededID is that of the session that the worker keeps until the client answers the
	// offer of the next one, or 0. The offer may be delayed for seconds if the client's gateway fails.
	supersededID                uint64
	hasConnected, wasConnecting bool
}

// localState is the part of one session that is not replicated.
type localState struct {
	// pendingOffer is the offer that has been sent and not answered.
	pendingOffer *protocol.Offer
	// partialAnswer is set from an answer to the first m-line until the whole answer.
	partialAnswer *sdp.Transport
	restartTime   eventloop.Time
	// holdTimeout bounds the wait for the standbys' checks before the newest ICE generation is nominated.
	holdTimeout time.Duration
	rejoinCount int
	// repeatEndTime is repeatPeriod after the latest rejoin request on the present signalling connection.
	repeatEndTime eventloop.Time
	// takeover is set from takeoverTime until the session's next ICE restart.
	takeover     *protocol.Takeover
	takeoverTime eventloop.Time
	isQueued     bool
	// isAbsenceUnrelated means that the session was inherited in a drain, or from a client that was already offline.
	isAbsenceUnrelated bool
	// isNominated means that the client has ever acknowledged this node's nomination.
	isNominated, isPathAlive bool
	holdTimer, moveTimer     *eventloop.Timer
	// lossTimer is set while the worker has lost the client.
	lossTimer *eventloop.Timer
	// slots and encodings are repeated to a client that attaches again.
	slots     *protocol.Slots
	encodings *protocol.Encodings
}

// NewNegotiator returns a Negotiator that has no session.
func NewNegotiator(config Config, host Host, member *wire.MemberState) *Negotiator {
	return &Negotiator{config: config, host: host, member: member}
}

// HasSession reports whether a session has been offered or inherited, and has not ended.
func (n *Negotiator) HasSession() bool { return n.current != nil }

// HasConnected reports whether any session of the member has had its keys on this node.
func (n *Negotiator) HasConnected() bool { return n.hasConnected }

// WasConnecting reports whether a takeover interrupted the member's handshake, and none has completed since.
func (n *Negotiator) WasConnecting() bool { return n.wasConnecting && !n.hasConnected }

// IsPathAlive reports whether the worker receives the client's packets.
func (n *Negotiator) IsPathAlive() bool { return n.current != nil && n.current.isPathAlive }

// IsNominated reports whether the session has its keys, and its client has ever acknowledged this node's nomination.
func (n *Negotiator) IsNominated() bool {
	return n.current != nil && n.current.isNominated && n.member.Session.Replica != nil
}

// HasOwnOutage reports whether the client has yet to move to this node, and no failure of a node is the cause.
func (n *Negotiator) HasOwnOutage() bool {
	return n.current != nil && n.current.isAbsenceUnrelated && !n.current.isNominated
}

// IsRestartQueued reports whether the session waits in the RestartQueue.
func (n *Negotiator) IsRestartQueued() bool { return n.current != nil && n.current.isQueued }

func (n *Negotiator) createLocalState() {
	n.current = &localState{
		holdTimer: n.config.Loop.NewTimer(n.releaseNomination),
		moveTimer: n.config.Loop.NewTimer(func() { n.ReplaceSession("the client did not move to the new owner") }),
		lossTimer: n.config.Loop.NewTimer(n.handleLastingLoss),
	}
}

// StartSession offers a new session in place of any earlier one.
func (n *Negotiator) StartSession() {
	state := &n.member.Session
	if state.Replica != nil {
		n.supersededID = state.ID
	}
	isRejoin := n.HasSession()
	n.Stop()
	n.lastID = max(n.host.AllocateSessionID(isRejoin), n.lastID+1, state.ID+1)
	*state = wire.SessionState{ID: n.lastID, LocalFingerprint: n.config.Fingerprint}
	n.createLocalState()
	n.startGeneration(nil, false)
	n.sendOffer()
}

// InheritSession continues the replicated session after a takeover, if both ends have its keys.
// A client that has not answered an offer with this node in it gets one now, which
// costs one round trip and saves the handshake. Any other client gets a new session when it attaches.
func (n *Negotiator) InheritSession(previousEpoch profile.Epoch, takeover protocol.Takeover) {
	state, epoch := &n.member.Session, n.config.Room.Epoch
	if state.Replica == nil || len(state.StandbyEpochs) == 0 && len(state.Replica.Media.Uplinks) == 0 {
		if slices.Contains(state.StandbyEpochs, epoch) {
			n.host.SendCommand(mediaplane.RemoveSession{Key: NewKey(n.config.Room, n.member)})
		}
		n.wasConnecting, *state = state.ID != 0 && state.Replica == nil, wire.SessionState{}
		return
	}
	n.createLocalState()
	n.current.takeover = &takeover
	n.current.takeoverTime = n.config.Loop.Now()
	n.current.isAbsenceUnrelated = takeover.IsDrain || state.Replica.Media.IsOffline
	if encodings := state.Replica.Media.Encodings; len(encodings.Camera) > 0 {
		// The previous owner may have stopped a layer since it last replicated them.
		n.current.encodings = &encodings
	}
	n.current.moveTimer.SetAfter(moveTimeout)
	state.GenerationJump += generationsPerEpoch * uint32(epoch-previousEpoch)
	if !slices.Contains(state.StandbyEpochs, epoch) {
		state.ICE.RemoteUsername, state.PreviousICE = "", nil
		n.startGeneration(n.host.ListStandbys(), false)
	}
	// A client that already has the old owner's offer of this generation repeats its answer.
	if state.ICE.RemoteUsername == "" {
		n.sendOffer()
	}
}

// ReplaceSession tells the client to rejoin. A detached one is told when it attaches.
func (n *Negotiator) ReplaceSession(reason string) {
	n.config.Logger.Info("session replaced", "member", n.member.Record.ID, "reason", reason)
	if !n.host.IsAttached() {
		n.EndSession()
		return
	}
	n.announceRejoin(n.member.Session.ID, reason)
	n.StartSession()
}

func (n *Negotiator) announceRejoin(sessionID uint64, reason string) {
	n.host.SendMessage(protocol.ServerMessage{Rejoin: &protocol.Rejoin{SessionID: sessionID, Reason: reason}})
}

// EndSession removes the session from the worker and the standbys.
func (n *Negotiator) EndSession() {
	if !n.HasSession() {
		return
	}
	key := NewKey(n.config.Room, n.member)
	key.SessionID = cmp.Or(n.supersededID, key.SessionID)
	n.host.SendCommand(mediaplane.RemoveSession{Key: key})
	n.Stop()
	n.member.Session, n.supersededID = wire.SessionState{}, 0
	n.host.MarkChanged(true)
}

// Stop ends the signalling of the session, and leaves it on the worker and the standbys.
func (n *Negotiator) Stop() {
	if n.HasSession() {
		n.current.holdTimer.Stop()
		n.current.moveTimer.Stop()
		n.current.lossTimer.Stop()
		n.current = nil
	}
}

// recordClientSession keeps new IDs above the client's, which may come from a
// later owner that died before its claim committed. A false one harms only that client.
func (n *Negotiator) recordClientSession(id uint64) {
	n.lastID = max(n.lastID, min(id, maxClientSessionID))
}

// HandleAttach continues, repeats or replaces the session of a client that has just attached. clientSessionID
// is the session that the client has, or 0. isLost means that the client cannot continue it on this node.
func (n *Negotiator) HandleAttach(clientSessionID uint64, isLost bool) {
	state := &n.member.Session
	n.recordClientSession(clientSessionID)
	// A client that dials several gateways may have answered this session's offer since it sent its Resume.
	hasAnsweredSince := clientSessionID != 0 && clientSessionID < state.ID && state.RemoteFingerprint != ""
	if n.HasSession() && (clientSessionID == state.ID || hasAnsweredSince) && !isLost {
		n.repeatState()
		return
	}
	if clientSessionID != 0 {
		n.announceRejoin(clientSessionID, "the room's owner does not hold this session")
	}
	if n.HasSession() && state.RemoteFingerprint == "" && state.ID > clientSessionID {
		n.repeatState()
	} else {
		n.StartSession()
	}
}

func (n *Negotiator) repeatState() {
	current := n.current
	current.repeatEndTime = 0
	// A client that attaches this late and has not moved is out of reach of the nomination.
	isLate := current.takeover != nil && n.config.Loop.Now().Sub(current.takeoverTime) >= TakeoverRestartDelay
	if isLate && !current.isNominated && n.member.Session.GenerationJump > 0 {
		n.restartICE(0)
	}
	for _, message := range []protocol.ServerMessage{
		{Takeover: current.takeover}, {Offer: current.pendingOffer}, {Slots: current.slots}, {Encodings: current.encodings},
	} {
		if message != (protocol.ServerMessage{}) {
			n.host.SendMessage(message)
		}
	}
	n.AddStandbys()
}

// HandleRejoin answers a client's request with an offer: of an ICE restart if possible, and otherwise of a new session.
// A repeated request gets the latest offer again. It reports whether it has restarted ICE.
func (n *Negotiator) HandleRejoin(request *protocol.Rejoin) bool {
	state, current, now := &n.member.Session, n.current, n.config.Loop.Now()
	if !n.HasSession() || request.SessionID < state.ID {
		return false
	}
	keepsSession := request.KeepsSession && request.SessionID == state.ID
	// A session without a replica is in its handshake.
	isRepeat := keepsSession && (state.Replica == nil || now < current.repeatEndTime)
	if !isRepeat {
		n.config.Logger.Info("client asked to rejoin",
			"member", n.member.Record.ID, "reason", fmt.Sprintf("%.64s", request.Reason), "keepsSession", keepsSession)
	}
	if !keepsSession {
		n.recordClientSession(request.SessionID)
		n.StartSession()
		return false
	}
	if state.Replica != nil {
		current.rejoinCount++
		current.holdTimeout, current.repeatEndTime = rejoinHoldTimeout, now.Add(repeatPeriod)
		n.UpdateWorker()
	}
	switch isAnswered := state.ICE.RemoteUsername != ""; {
	case isAnswered && !isRepeat, state.GenerationJump > 0:
		// An inherited offer is never repeated: the client may have had a later one from the previous owner.
		n.restartICE(rejoinHoldTimeout)
		return true
	case isAnswered:
		// The client has the SDP, and only repeats its answer.
		offer := &protocol.Offer{SessionID: state.ID, Generation: state.ICE.Generation, Epoch: uint32(n.config.Room.Epoch)}
		n.host.SendMessage(protocol.ServerMessage{Offer: offer})
	case current.pendingOffer != nil:
		n.host.SendMessage(protocol.ServerMessage{Offer: current.pendingOffer})
	}
	return false
}
