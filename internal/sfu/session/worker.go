package session

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
	"github.com/curvato/steadycall/protocol"
)

// NewKey returns the key of the member's session in room.
func NewKey(room mediaplane.RoomKey, member *wire.MemberState) mediaplane.SessionKey {
	return mediaplane.SessionKey{Room: room, MemberID: member.Record.ID, SessionID: member.Session.ID}
}

// NewPutCommand describes the member's session to a worker of the owner or of a standby.
func NewPutCommand(room mediaplane.RoomKey, member *wire.MemberState) mediaplane.PutSession {
	state, record := &member.Session, &member.Record
	capabilities, isExtended := state.Capabilities, record.GetLayout().IsExtended
	capabilities.HasFallback, capabilities.HasBeacon = isExtended, isExtended
	return mediaplane.PutSession{
		Key: NewKey(room, member), Rights: record.Rights, VideoSlots: record.VideoSlots,
		ICE:               wireconv.DecodeGenerations(append(slices.Clip(state.PreviousICE), state.ICE)),
		RemoteFingerprint: state.RemoteFingerprint,
		Capabilities:      capabilities, Publishing: member.GetPublishing(), Subscription: member.Subscription,
		Replica: wireconv.DecodeReplica(state.Replica),
	}
}

// UpdateWorker sends the member's present state to the worker, if the member has a session.
func (n *Negotiator) UpdateWorker() {
	if n.HasSession() {
		n.supersededID = 0
		command := NewPutCommand(n.config.Room, n.member)
		command.RejoinCount = n.current.rejoinCount
		if partial := n.current.partialAnswer; partial != nil {
			generation := &command.ICE[len(command.ICE)-1]
			generation.RemoteUsername, generation.RemotePassword = partial.Username, partial.Password
			command.RemoteFingerprint = partial.Fingerprint
			command.IsAnswerPartial, command.Capabilities.IsDTLSPassive = true, true
		}
		n.host.SendCommand(command)
	}
}

// HandlePathChange takes a worker's event about the current session, as do the other handlers in this file.
func (n *Negotiator) HandlePathChange(event mediaplane.PathChanged) {
	state := &n.member.Session
	n.current.isPathAlive = event.State == mediaplane.PathChecked || event.State == mediaplane.PathNominated
	n.current.lossTimer.Stop()
	switch event.State {
	case mediaplane.PathLost:
		n.current.lossTimer.SetAfter(moveTimeout)
	case mediaplane.PathFailed:
		n.ReplaceSession("the media transport failed: " + event.Cause)
		return
	case mediaplane.PathNominated:
		n.current.isNominated = true
		n.current.moveTimer.Stop()
		isReplaced := func(previous wire.ICEGeneration) bool { return previous.Generation < event.Generation }
		if slices.ContainsFunc(state.PreviousICE, isReplaced) {
			state.PreviousICE = slices.DeleteFunc(slices.Clone(state.PreviousICE), isReplaced)
			n.host.MarkChanged(false)
			n.UpdateWorker()
		}
	}
	n.AddStandbys()
}

// handleLastingLoss replaces the session of a client that has signalling but no media path.
// It may have followed a standby that took the room over and died before this node heard of it.
func (n *Negotiator) handleLastingLoss() {
	if n.host.IsAttached() {
		n.ReplaceSession("the client does not answer this node's checks")
	} else {
		n.current.lossTimer.SetAfter(moveTimeout)
	}
}

// HandleReplica stores the worker's state for the standbys.
func (n *Negotiator) HandleReplica(changed *mediaplane.Replica) {
	previous, replica := n.member.Session.Replica, wireconv.EncodeReplica(changed)
	n.member.Session.Replica, n.hasConnected = replica, true
	if previous == nil {
		n.host.MarkChanged(true)
		n.AddStandbys()
		return
	}
	hasSameSlot := func(a, b protocol.TileState) bool { return a.Track == b.Track && a.Slot == b.Slot }
	n.host.MarkChanged(!slices.Equal(previous.Media.Uplinks, replica.Media.Uplinks) ||
		previous.Media.IsOffline != replica.Media.IsOffline ||
		!slices.EqualFunc(previous.Media.Tiles, replica.Media.Tiles, hasSameSlot))
}

// HandleSlots passes slots to the client.
func (n *Negotiator) HandleSlots(slots protocol.Slots) {
	n.current.slots = &slots
	n.host.SendMessage(protocol.ServerMessage{Slots: &slots})
}

// HandleEncodings passes encodings to the client.
func (n *Negotiator) HandleEncodings(encodings protocol.Encodings) {
	n.current.encodings = &encodings
	n.host.SendMessage(protocol.ServerMessage{Encodings: &encodings})
}
