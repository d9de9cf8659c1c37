// Package roster is the durable, ordered membership of a room.
//
// A room is a header, one key for each member and a log of recent changes. Every
// write compares the header's revision and rewrites the header, so a room has
// one writer at a time, and a claim by a new owner fences the previous one.
package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// Retention is how long a change stays in the log, and an empty room in the
// store. The log holds the idempotency keys of former members, so this bounds
// the delay of a harmless retry. A longer time makes the store larger.
const Retention = 10 * time.Minute

// Grant gives one process the right to own a room under Epoch, once.
type Grant struct {
	// Address is the node's cluster address; it is empty if there is no such node.
	Address string `json:"address,omitempty"`
	// Incarnation identifies one start of the node's process.
	Incarnation uint64        `json:"incarnation,omitempty"`
	Epoch       profile.Epoch `json:"epoch,omitempty"`
}

// Header is a room's assignment and roster version.
type Header struct {
	Room string `json:"room"`
	// Owner.Epoch never decreases. It is kept when an empty room is released.
	Owner   Grant `json:"owner"`
	Standby Grant `json:"standby"`
	// SecondStandby ranks after Standby.
	SecondStandby Grant `json:"secondStandby,omitzero"`
	// LastEpoch is the highest epoch granted.
	LastEpoch   profile.Epoch  `json:"lastEpoch"`
	Version     uint64         `json:"version"`
	MemberCount int            `json:"memberCount"`
	WriteTime   eventloop.Time `json:"writeTime"`
	// Revision is that of the header's key, or 0 if the room does not exist.
	Revision int64 `json:"-"`
}

// ListHolders returns the grants of the owner and the standbys that the room has.
func (h Header) ListHolders() []Grant {
	return slices.DeleteFunc([]Grant{h.Owner, h.Standby, h.SecondStandby}, func(grant Grant) bool { return grant.Address == "" })
}

// Record is one member. Its ID is the version of its join.
type Record struct {
	protocol.Member
	// RequestID and Identity together are the join's idempotency key.
	RequestID        string          `json:"requestId"`
	Rights           protocol.Rights `json:"rights"`
	VideoSlots       int             `json:"videoSlots"`
	IsSignallingOnly bool            `json:"signallingOnly,omitempty"`
	UpdateSequence   uint32          `json:"updateSequence,omitempty"`
}

// Change is one entry of the log.
type Change struct {
	Version uint64               `json:"version"`
	Kind    protocol.ChangeKind  `json:"kind"`
	Reason  protocol.LeaveReason `json:"reason,omitempty"`
	Record  Record               `json:"member"`
	Time    eventloop.Time       `json:"time"`
}

// ToProtocol returns what clients see of changes.
func ToProtocol(changes []Change) []protocol.RosterChange {
	converted := make([]protocol.RosterChange, len(changes))
	for index, change := range changes {
		converted[index] = protocol.RosterChange{
			Version: change.Version, Kind: change.Kind, Member: change.Record.Member, Reason: change.Reason,
		}
	}
	return converted
}

func getMemberPrefix(room string) string { return schema.GetRosterPrefix(room) + "members/" }

func getLogPrefix(room string) string { return schema.GetRosterPrefix(room) + "log/" }

func getMemberKey(room string, id protocol.MemberID) string {
	return fmt.Sprintf("%s%08x", getMemberPrefix(room), id)
}

func getLogKey(room string, version uint64) string {
	return fmt.Sprintf("%s%016x", getLogPrefix(room), version)
}
