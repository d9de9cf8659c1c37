package sdk

import (
	"net/netip"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/watchdog"
	"github.com/curvato/steadycall/protocol"
)

// Event is one of the types in this file. It occurs at Loop.Now. An event and
// everything that it refers to are immutable.
type Event interface{ isEvent() }

// JoinRequested reports that a Join is being sent. Retries repeat RequestID.
type JoinRequested struct {
	RequestID string
	Attempt   uint32
}

// Joined reports the acknowledgement of the join, once. Members is the roster
// at RosterVersion, and RosterChanged events continue from there.
type Joined struct {
	Room          string
	MemberID      protocol.MemberID
	Rights        protocol.Rights
	Members       []protocol.Member
	RosterVersion uint64
}

// Refused reports an error message from the server. If WillRetry is set, the
// client repeats the join or resume after a back-off.
type Refused struct {
	Error     protocol.Error
	WillRetry bool
}

// RosterChanged reports one applied change. Versions are consecutive, except for the changes of others in the audience.
type RosterChanged struct{ Change protocol.RosterChange }

// RosterReplaced reports a new snapshot, after an absence so long that the server no longer has the missed changes,
// or after an admission.
type RosterReplaced struct {
	Members       []protocol.Member
	RosterVersion uint64
}

// RecordingChanged reports that the roster has gained or lost its recorder. Only package client emits it.
type RecordingChanged struct{ IsRecording bool }

// RecorderStatusReceived occurs only in a room's recorder.
type RecorderStatusReceived struct{ Status protocol.RecorderStatus }

// ActivityReported occurs only with profile.Capabilities.HasAllAudio. Only package client emits it.
type ActivityReported struct{ activity.Packet }

// AudioInterrupted reports a period in which a failure may have cost the client audio. Only package client emits it.
type AudioInterrupted struct{ StartTime, EndTime eventloop.Time }

// RoomStateChanged reports a new state of the room. It follows Joined unless the state is zero.
type RoomStateChanged struct{ State protocol.RoomState }

// AudienceChanged reports new counts of the audience.
type AudienceChanged struct{ Audience protocol.Audience }

// RightsChanged reports a promotion, demotion or admission of this member.
type RightsChanged struct{ Rights protocol.Rights }

// ReactionsReceived reports the room's latest reactions, this member's included.
type ReactionsReceived struct{ Counts []protocol.ReactionCount }

// UpdateRequested reports a call of SetPublishing.
type UpdateRequested struct{ Update protocol.Update }

// LeaveRequested reports a call of Leave.
type LeaveRequested struct{}

// Acknowledged reports that an update or the leave is committed.
type Acknowledged struct{ Ack protocol.Ack }

// SignallingChanged reports the loss of the signalling connection after
// Joined, and its resumption. Media is unaffected.
type SignallingChanged struct{ IsConnected bool }

// MembershipChanged reports that the server has resumed the member without the store's
// confirmation, or has since confirmed it. Meanwhile media works, and the member may have been removed.
type MembershipChanged struct{ IsConfirmed bool }

// StoreChanged reports that the room's owner has lost the store, or reaches it again.
// Meanwhile media works, and the roster shows no join, leave or change of sources.
type StoreChanged struct{ IsAvailable bool }

// SlotsChanged reports the forwarding state of the subscribed tiles.
type SlotsChanged struct{ Slots protocol.Slots }

// SpeakersChanged reports who is speaking.
type SpeakersChanged struct{ Speakers protocol.Speakers }

// DataReceived reports a data message from another member.
type DataReceived struct{ Data protocol.Data }

// DataLost reports that data messages for this member may be missing at this point, and cannot be replayed.
type DataLost struct{}

// DataUnconfirmed precedes Closed, or the loss of the data right, if the server has not acknowledged Messages. Their recipients may not have them.
type DataUnconfirmed struct{ Messages []protocol.Data }

// DataRefused reports that an own message has exceeded the room's limit. Nobody receives it, and later ones are still sent.
type DataRefused struct {
	Data  protocol.Data
	Error protocol.Error
}

// SessionStarted reports the first offer of a media session. The previous session has ended.
type SessionStarted struct {
	SessionID uint64
	Epoch     profile.Epoch
	// Addresses are the owner's candidates.
	Addresses []netip.AddrPort
}

// SessionConnected reports the end of the DTLS handshake. Media flows from here on.
type SessionConnected struct {
	SessionID   uint64
	SRTPProfile uint16
	// KeyingMaterial is the DTLS-SRTP exporter output, with this end's keys in the DTLS client's position.
	KeyingMaterial []byte
}

// PathSelected reports that ICE selected a pair with a new remote address.
type PathSelected struct{ Address netip.AddrPort }

// TakenOver reports that the session continues on the node of Epoch.
type TakenOver struct{ Epoch profile.Epoch }

// NodeDrained reports that the move to the node of Epoch was planned by an operator. It may follow TakenOver.
type NodeDrained struct{ Epoch profile.Epoch }

// ProtectionChanged reports whether the client holds a standby's offer and has
// a checked candidate pair to that standby. A session starts unprotected.
type ProtectionChanged struct {
	IsProtected bool
	// StandbyAddress is set if IsProtected.
	StandbyAddress netip.AddrPort
}

// RejoinCause says what started a rejoin.
type RejoinCause = watchdog.Cause

// The causes of Rejoining.
const (
	// RejoinServer is a Rejoin message, or an offer of a new session.
	RejoinServer RejoinCause = "server"
	// RejoinSilence means that a failure may have cost nearly 1 s of audio.
	RejoinSilence = watchdog.CauseAudio
	// RejoinRecoveryTimeout means that a failure may have cost nearly 3 s of video.
	RejoinRecoveryTimeout = watchdog.CauseVideo
	// RejoinOwnerLost is an offer from an owner that cannot continue the session.
	RejoinOwnerLost RejoinCause = "owner-lost"
	// RejoinConnectFailure is a failed or timed out ICE or DTLS handshake.
	RejoinConnectFailure = watchdog.CauseConnect
)

// Rejoining reports that the client has asked the owner to test or replace session SessionID, or has been told of a replacement. Rejoined follows.
type Rejoining struct {
	SessionID uint64
	Cause     RejoinCause
	// Reason is the server's reason, or the error of a failed handshake.
	Reason string
}

// Rejoined reports that the owner has answered a rejoin, and that its media arrives.
type Rejoined struct {
	SessionID uint64
	// HasKeptSession means that the session continues, with or without an ICE restart.
	HasKeptSession bool
}

// RejoinCancelled never occurs. The public API names it.
type RejoinCancelled struct{}

// Closed is the last event. Error is nil after Leave or Close. Otherwise it is
// the refusal of the join, or the reason why the member is out of the call.
type Closed struct{ Error *protocol.Error }

func (JoinRequested) isEvent()     {}
func (Joined) isEvent()            {}
func (Refused) isEvent()           {}
func (RosterChanged) isEvent()     {}
func (AudienceChanged) isEvent()   {}
func (RoomStateChanged) isEvent()  {}
func (RightsChanged) isEvent()     {}
func (ReactionsReceived) isEvent() {}
func (RosterReplaced) isEvent()    {}
func (UpdateRequested) isEvent()   {}
func (LeaveRequested) isEvent()    {}
func (Acknowledged) isEvent()      {}
func (SignallingChanged) isEvent() {}
func (MembershipChanged) isEvent() {}
func (StoreChanged) isEvent()      {}
func (SlotsChanged) isEvent()      {}
func (SpeakersChanged) isEvent()   {}
func (DataReceived) isEvent()      {}
func (DataLost) isEvent()          {}
func (DataUnconfirmed) isEvent()   {}
func (DataRefused) isEvent()       {}
func (SessionStarted) isEvent()    {}
func (SessionConnected) isEvent()  {}
func (PathSelected) isEvent()      {}
func (NodeDrained) isEvent()       {}
func (TakenOver) isEvent()         {}
func (ProtectionChanged) isEvent() {}
func (Rejoining) isEvent()         {}
func (Rejoined) isEvent()          {}
func (RejoinCancelled) isEvent()   {}
func (RecordingChanged) isEvent()  {}
func (AudioInterrupted) isEvent()  {}
func (Closed) isEvent()            {}

func (RecorderStatusReceived) isEvent() {}
func (ActivityReported) isEvent()       {}
