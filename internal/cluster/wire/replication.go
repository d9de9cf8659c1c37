package wire

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// Replication carries a room's state from its owner to its standby, on a change
// and at least every second. The first one for a grant has Sequence 1 and is a snapshot.
type Replication struct {
	Room           string
	Owner, Standby roster.Grant
	Sequence       uint64
	// IsSnapshot means that Members and Data replace the standby's state.
	IsSnapshot    bool
	RosterVersion uint64
	Members       []MemberState
	RemovedIDs    []protocol.MemberID
	Data          []protocol.Data
	Speakers      *protocol.Speakers
	// ReservedCount is the capacity that the standby keeps for the room.
	ReservedCount int
	// IsDamped asks for a longer suspicion timeout, because the room has just moved needlessly.
	IsDamped bool
	// IsHandover makes the standby take the room over now.
	IsHandover bool
	// IsReleased ends the standby's duty.
	IsReleased bool
}

// MemberState is what a standby needs to serve one member without the store.
type MemberState struct {
	Record       roster.Record
	Attempt      uint32
	Subscription protocol.Subscription
	// DataSequence is that of the member's last accepted Data. It is unknown,
	// and IsDataSequenceKnown false, after the loss of both owner and standby.
	DataSequence        uint32
	IsDataSequenceKnown bool
	// DataIndex is the room's index at the member's join; earlier data is not for it.
	DataIndex uint64
	Session   SessionState
}

// SessionState is one media session. Its ID is 0 if there is none.
type SessionState struct {
	ID uint64
	// LocalFingerprint is that of the node that made the first offer.
	LocalFingerprint  string
	RemoteFingerprint string
	Capabilities      profile.Capabilities
	// ICE is the newest generation, whose offer lists the standby of StandbyEpoch.
	ICE          mediaplane.ICEGeneration
	StandbyEpoch profile.Epoch
	Replica      *mediaplane.Replica
}

// ReplicationAck answers a Replication.
type ReplicationAck struct {
	Room         string
	StandbyEpoch profile.Epoch
	Sequence     uint64
	// NeedsSnapshot reports a gap before Sequence.
	NeedsSnapshot bool
	// IsDeclined means that the sender does not hold the grant, and never will.
	IsDeclined bool
}

// StandbyPath tells the owner whether the standby can reach a client.
type StandbyPath struct {
	// Key.Room has the standby's epoch.
	Key        mediaplane.SessionKey
	Generation uint32
	IsChecked  bool
}
