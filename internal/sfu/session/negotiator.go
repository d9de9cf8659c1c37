// Package session is the owner's side of one member's media signalling: offers, answers, ICE generations and rejoins.
//
// A [Negotiator] has at most one [Session] at a time. It knows neither the roster nor the store. It sees the holders
// of its media only as a list of [Standby] values, so they may hold a whole room or a section of one. It never
// replaces a session on its own: it returns an [Action], and the caller decides when to call [Negotiator.Start].
//
// Invariants:
//   - A member's session IDs rise, also past those that its client reports from other owners.
//   - A session's ICE generations rise, also past those that a superseded owner may still issue.
//   - Only the answer to the newest offer is accepted.
//   - The worker has a generation's credentials before the client gets its offer, unless they would displace
//     a session that has keys. The worker keeps that session until the client answers.
//   - Of wire.MemberState, this package writes only Session.
package session

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxClientSessionID leaves space below the protocol's limit of 2^53.
	maxClientSessionID = 1 << 52
	// generationsPerEpoch passes the ICE generations that a superseded owner may still issue.
	generationsPerEpoch = 100
)

// Config is what the Negotiators of one room share.
type Config struct {
	Loop *eventloop.Loop
	// Random supplies ICE passwords.
	Random *rand.Rand
	Logger *slog.Logger
	Room   mediaplane.RoomKey
	// Candidates and Fingerprint are those of this node.
	Candidates  []mediaplane.Candidate
	Fingerprint string
	// SendCommand reaches the room's worker.
	SendCommand func(mediaplane.Command)
	// RunAfterReplication calls callback once each standby has the members' present state, or has failed.
	RunAfterReplication func(callback func())
	// QueueRestart asks for a call of Session.RestartIfNeeded, at the pace that the node allows.
	QueueRestart func(*Session)
	// IsClaimed reports whether the store names this node as the owner.
	IsClaimed func() bool
	// Takeover is zero unless this node has taken the room over.
	Takeover Takeover
}

// Takeover describes how the room came from its previous owner.
type Takeover struct {
	// FailureTime is when that node last answered, or 0 if the move was planned.
	Time, FailureTime eventloop.Time
	IsDrain           bool
}

// Member connects a Negotiator to its client and its standbys.
type Member interface {
	// GetAttach returns the request of the client's signalling connection, or nil if it has none.
	GetAttach() *wire.Attach
	// SendMessage drops message if the client has no signalling connection.
	SendMessage(message protocol.ServerMessage)
	// ListStandbys returns the standbys in epoch order.
	ListStandbys() []Standby
	// MarkChanged schedules the replication of the member's state.
	MarkChanged(isUrgent bool)
	// HandleMoveTimeout means that the client has answered this node's offer, and has not moved to it in time.
	HandleMoveTimeout()
}

// Standby is one standby's relation to the member's session.
type Standby struct {
	Epoch      profile.Epoch
	Candidates []mediaplane.Candidate
	// IsLive means that the standby holds the room and answers.
	IsLive bool
	// IsRemote means that it is in another region.
	IsRemote bool
	// CanReach means that it has a checked path to the client, and HasChecked that the path is of the newest generation.
	CanReach, HasChecked bool
}

// Action is what the caller must do after a client's request.
type Action int

// The values of Action.
const (
	ActionNone Action = iota
	// ActionStartFirst asks for the member's first session, which may be delayed.
	ActionStartFirst
	// ActionStart asks for a new session at once. The client expects its offer.
	ActionStart
	// ActionReplace asks for a Rejoin message and a new session, because ICE restarts have restored no media.
	ActionReplace
	// ActionCheckCause means that the session continues, although its client misses media.
	ActionCheckCause
)

// Negotiator signals the successive media sessions of one member.
type Negotiator struct {
	config  *Config
	member  Member
	state   *wire.MemberState
	current *Session
	lastID  uint64
	// superseded is the session that the worker keeps until the client answers the offer of
	// the next one, or nil. The offer may be delayed for seconds if the client's gateway fails.
	superseded              *mediaplane.PutSession
	connectTime             eventloop.Time
	wasConnectingAtTakeover bool
}

// NewNegotiator returns a Negotiator without a session for the member whose replicated part is state.
func NewNegotiator(config *Config, member Member, state *wire.MemberState) *Negotiator {
	return &Negotiator{config: config, member: member, state: state}
}

// GetSession returns the session that has been offered or inherited and has not ended, or nil.
func (n *Negotiator) GetSession() *Session { return n.current }

// GetConnectTime returns when some session of the member first had its keys on this node, or 0.
func (n *Negotiator) GetConnectTime() eventloop.Time { return n.connectTime }

// WasConnectingAtTakeover reports whether the member's session had no keys when this node took the room over.
func (n *Negotiator) WasConnectingAtTakeover() bool { return n.wasConnectingAtTakeover }

func (n *Negotiator) openSession() *Session {
	loop := n.config.Loop
	s := &Session{negotiator: n, config: n.config, member: n.member, state: &n.state.Session, startTime: loop.Now()}
	s.holdTimer = loop.NewTimer(s.releaseNomination)
	s.moveTimer = loop.NewTimer(s.handleMoveTimeout)
	s.pathTestTimer = loop.NewTimer(s.finishPathTest)
	n.current = s
	return s
}

// Start offers a new session in place of any earlier one. Its ID is at least minID,
// and its offer lists the standbys with standbyEpochs.
func (n *Negotiator) Start(minID uint64, standbyEpochs []profile.Epoch) {
	if n.state.Session.Replica != nil {
		n.superseded = new(NewPutCommand(n.config.Room, n.state))
	}
	n.Stop()
	isReplacement := n.lastID != 0 || n.state.Session.ID != 0
	n.lastID = max(minID, n.lastID+1, n.state.Session.ID+1)
	request := n.member.GetAttach()
	hasBeacon := request != nil && request.AcceptsBeacon
	n.state.Session = wire.SessionState{
		ID: n.lastID, LocalFingerprint: n.config.Fingerprint,
		HasBeacon: hasBeacon, HasFallback: hasBeacon && request.AcceptsFallback,
	}
	s := n.openSession()
	s.isReplacement = isReplacement
	s.startGeneration(standbyEpochs, false)
	s.sendOffer()
}

// Inherit continues the session of the owner with previousEpoch if both ends have its keys. A
// client that has not answered an offer with this node in it gets one now, which
// costs one round trip and saves the handshake. Any other client rejoins.
func (n *Negotiator) Inherit(previousEpoch profile.Epoch) {
	state, epoch := &n.state.Session, n.config.Room.Epoch
	isListed := slices.Contains(state.StandbyEpochs, epoch)
	if state.Replica == nil || len(state.StandbyEpochs) == 0 && len(state.Replica.Media.Uplinks) == 0 {
		if isListed {
			n.config.SendCommand(mediaplane.RemoveSession{Key: NewKey(n.config.Room, n.state)})
		}
		n.wasConnectingAtTakeover, *state = state.ID != 0 && state.Replica == nil, wire.SessionState{}
		return
	}
	s := n.openSession()
	s.isInherited, s.wasOfflineAtTakeover = true, state.Replica.Media.IsOffline
	state.GenerationJump += generationsPerEpoch * uint32(epoch-previousEpoch)
	s.awaitMove()
	if !isListed {
		state.ICE.RemoteUsername, state.PreviousICE = "", nil
		s.markRecovery()
		s.startGeneration(s.listStandbyEpochs(), false)
	}
	// A client that already has the old owner's offer of this generation repeats its answer.
	if state.ICE.RemoteUsername == "" {
		s.sendOffer()
	}
}

// End removes the session, if there is one, from the worker and the standbys.
func (n *Negotiator) End() {
	if n.current == nil {
		return
	}
	key := NewKey(n.config.Room, n.state)
	if n.superseded != nil {
		key = n.superseded.Key
	}
	n.config.SendCommand(mediaplane.RemoveSession{Key: key})
	n.Stop()
	n.state.Session, n.superseded = wire.SessionState{}, nil
	n.member.MarkChanged(true)
}

// Stop ends the session's signalling. The worker and the standbys keep the session.
func (n *Negotiator) Stop() {
	if n.current != nil {
		n.current.holdTimer.Stop()
		n.current.moveTimer.Stop()
		n.current.pathTestTimer.Stop()
		n.current = nil
	}
}

// RecordClientSession keeps new IDs above the client's, which may come from a
// later owner that died before its claim committed. A false one harms only that client.
func (n *Negotiator) RecordClientSession(id uint64) {
	n.lastID = max(n.lastID, min(id, maxClientSessionID))
}

// HandleAttach continues or repeats the session of a client that has just attached, or asks for a new one.
func (n *Negotiator) HandleAttach(request *wire.Attach) Action {
	s, clientSessionID := n.current, request.SessionID
	n.RecordClientSession(clientSessionID)
	// A client that dials several gateways may have answered this session's offer since it sent its Resume.
	hasAnsweredSince := s != nil && s.state.HasBeacon && clientSessionID != 0 && clientSessionID < s.state.ID &&
		s.state.RemoteFingerprint != ""
	switch {
	case n.state.Record.IsSignallingOnly:
	case s != nil && (clientSessionID == s.state.ID || hasAnsweredSince) && !request.IsSessionLost:
		s.repeatState()
	case s == nil && clientSessionID == 0:
		return ActionStartFirst
	default:
		if clientSessionID != 0 {
			rejoin := &protocol.Rejoin{SessionID: clientSessionID, Reason: "the room's owner does not hold this session"}
			n.member.SendMessage(protocol.ServerMessage{Rejoin: rejoin})
		}
		if s == nil || s.state.RemoteFingerprint != "" || s.state.ID <= clientSessionID {
			return ActionStart
		}
		s.repeatState()
	}
	return ActionNone
}

// UpdateWorker sends the member's state to the worker, if there is a session. A superseded one follows mutes,
// and keeps its subscription, because its changes of slots no longer reach the client.
func (n *Negotiator) UpdateWorker() {
	if n.current == nil {
		return
	}
	command := NewPutCommand(n.config.Room, n.state)
	command.RejoinCount, command.OfferTime, command.IsReplacement = n.current.rejoinCount, n.current.startTime, n.current.isReplacement
	if partial := n.current.partialAnswer; partial != nil {
		generation := &command.ICE[len(command.ICE)-1]
		generation.RemoteUsername, generation.RemotePassword = partial.Username, partial.Password
		command.RemoteFingerprint, command.Capabilities.IsDTLSPassive, command.IsAnswerPartial = partial.Fingerprint, true, true
	}
	if n.superseded != nil {
		n.superseded.Rights, n.superseded.Publishing = command.Rights, command.Publishing
		command = *n.superseded
	}
	n.config.SendCommand(command)
}

// NewKey returns the key of the session in state, on the holder with room.
func NewKey(room mediaplane.RoomKey, state *wire.MemberState) mediaplane.SessionKey {
	return mediaplane.SessionKey{Room: room, MemberID: state.Record.ID, SessionID: state.Session.ID}
}

// NewPutCommand returns the command that gives the session in state to the worker of the holder with room.
func NewPutCommand(room mediaplane.RoomKey, state *wire.MemberState) mediaplane.PutSession {
	capabilities := state.Session.Capabilities
	capabilities.HasBeacon, capabilities.HasFallback = state.Session.HasBeacon, state.Session.HasFallback
	return mediaplane.PutSession{
		Key: NewKey(room, state), Rights: state.Record.Rights, VideoSlots: state.Record.VideoSlots,
		ICE:               append(slices.Clip(state.Session.PreviousICE), state.Session.ICE),
		RemoteFingerprint: state.Session.RemoteFingerprint, Capabilities: capabilities,
		Publishing: state.GetEffectiveRecord().Publishing, Subscription: state.Subscription,
		Replica: state.Session.Replica,
	}
}
