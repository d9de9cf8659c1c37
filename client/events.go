package client

import (
	"net/netip"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

// Event is one of this package's event types, such as Joined and DataReceived. Later versions may add types.
type Event interface{ isEvent() }

// Epoch is an integer that rises with each node appointed to a room.
type Epoch = profile.Epoch

// RejoinCause is one of the strings "server", "media-silence", "recovery-timeout", "owner-lost" and "connect-failure".
type RejoinCause = sdk.RejoinCause

// Joined carries the roster at the join. RosterChanged events continue from RosterVersion.
type Joined struct {
	Room          string
	MemberID      protocol.MemberID
	Rights        protocol.Rights
	Members       []protocol.Member
	RosterVersion uint64
}

// RosterChanged carries one join, update or leave. Every member sees the same order.
type RosterChanged struct{ Change protocol.RosterChange }

// RosterReplaced carries a new roster, after an absence too long to replay.
type RosterReplaced struct {
	Members       []protocol.Member
	RosterVersion uint64
}

// PublishingChanged reports that a member has turned a source on or off. It does not wait for the store.
type PublishingChanged struct {
	MemberID   protocol.MemberID
	Publishing protocol.Publishing
}

// Acknowledged reports that a SetPublishing or Leave is committed.
type Acknowledged struct{ Ack protocol.Ack }

// DataReceived carries a data message of another member.
type DataReceived struct{ Data protocol.Data }

// DataSent carries the Room's own message once it is delivered, in the room's order among DataReceived.
type DataSent struct{ Data protocol.Data }

// DataLost reports that data messages may be missing, because the server no longer has them.
type DataLost struct{}

// SlotsChanged says which tiles play, and why others are paused.
type SlotsChanged struct{ Slots protocol.Slots }

// SpeakersChanged says who is speaking.
type SpeakersChanged struct{ Speakers protocol.Speakers }

// Refused carries an error message of the server.
type Refused struct {
	Error protocol.Error
	// WillRetry means that the Room repeats the join or resume after a back-off.
	WillRetry bool
}

// SignallingChanged reports the loss and resumption of the connection to a gateway. Media is unaffected.
type SignallingChanged struct{ IsConnected bool }

// SessionConnected reports that media can flow, at the start and in each new session.
type SessionConnected struct{ SessionID uint64 }

// ProtectionChanged says whether a standby is ready to continue the media session.
type ProtectionChanged struct {
	IsProtected bool
	// StandbyAddress is set if IsProtected.
	StandbyAddress netip.AddrPort
}

// TakenOver reports that the media session has moved to the node of Epoch.
type TakenOver struct{ Epoch Epoch }

// NodeDrained reports that the move to the node of Epoch was planned by an operator.
type NodeDrained struct{ Epoch Epoch }

// Rejoining reports that the media session is being repaired or replaced. Rejoined follows.
type Rejoining struct {
	SessionID uint64
	Cause     RejoinCause
	// Reason is the server's reason, or the error of a failed handshake.
	Reason string
}

// Rejoined reports that media flows again. SessionID is that of Rejoining if an ICE restart was enough.
type Rejoined struct{ SessionID uint64 }

// Closed is the last event. Error is nil after Leave or Close.
type Closed struct{ Error *protocol.Error }

// RejoinCancelled is the former name of Rejoined.
//
// Deprecated: Use Rejoined.
type RejoinCancelled = Rejoined

func (Joined) isEvent()            {}
func (RosterChanged) isEvent()     {}
func (RosterReplaced) isEvent()    {}
func (PublishingChanged) isEvent() {}
func (Acknowledged) isEvent()      {}
func (DataReceived) isEvent()      {}
func (DataSent) isEvent()          {}
func (DataLost) isEvent()          {}
func (SlotsChanged) isEvent()      {}
func (SpeakersChanged) isEvent()   {}
func (Refused) isEvent()           {}
func (SignallingChanged) isEvent() {}
func (SessionConnected) isEvent()  {}
func (ProtectionChanged) isEvent() {}
func (TakenOver) isEvent()         {}
func (NodeDrained) isEvent()       {}
func (Rejoining) isEvent()         {}
func (Rejoined) isEvent()          {}
func (Closed) isEvent()            {}

// convertEvent returns the public form of an event of the core, or nil for one that only the testbed needs.
func convertEvent(event sdk.Event) Event {
	switch event := event.(type) {
	case sdk.Joined:
		return Joined(event)
	case sdk.RosterChanged:
		return RosterChanged(event)
	case sdk.RosterReplaced:
		return RosterReplaced(event)
	case sdk.PublishingChanged:
		return PublishingChanged(event)
	case sdk.Acknowledged:
		return Acknowledged(event)
	case sdk.DataReceived:
		return DataReceived(event)
	case sdk.DataSent:
		return DataSent(event)
	case sdk.DataLost:
		return DataLost(event)
	case sdk.SlotsChanged:
		return SlotsChanged(event)
	case sdk.SpeakersChanged:
		return SpeakersChanged(event)
	case sdk.Refused:
		return Refused(event)
	case sdk.SignallingChanged:
		return SignallingChanged(event)
	case sdk.SessionConnected:
		return SessionConnected{SessionID: event.SessionID}
	case sdk.ProtectionChanged:
		return ProtectionChanged(event)
	case sdk.TakenOver:
		return TakenOver(event)
	case sdk.NodeDrained:
		return NodeDrained(event)
	case sdk.Rejoining:
		return Rejoining(event)
	case sdk.Rejoined:
		return Rejoined(event)
	case sdk.Closed:
		return Closed(event)
	}
	return nil
}
