// Package mediaplane defines the messages between a node's control loop and
// its media workers. Both directions are asynchronous and ordered. A message
// and everything that it refers to are immutable once sent.
package mediaplane

import (
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// PartitionSize is the number of sessions for which a room may take one more
// worker. A smaller one balances workers better, and relays more packets between them.
const PartitionSize = 32

// Workers is the control loop's view of the media workers.
type Workers interface {
	GetCount() int
	// ListEligible returns the workers that may serve room. The caller must not modify the result.
	ListEligible(room string) []int
	Send(workerIndex int, command Command)
	// GetLongestStall returns the longest time for which a worker has been in a pass without progress.
	// It is safe for concurrent use.
	GetLongestStall(now eventloop.Time) time.Duration
}

// RoomKey identifies one node's term in a room: its role under one epoch.
type RoomKey struct {
	Name  string
	Epoch profile.Epoch
}

// SessionKey identifies one media session within a term.
type SessionKey struct {
	Room      RoomKey
	MemberID  protocol.MemberID
	SessionID uint64
}

// Candidate is an address at which clients reach a node.
type Candidate = ice.Candidate

// ICEGeneration is the credentials of one offer and its answer.
type ICEGeneration = ice.Generation

// Replica is the session state that the owner's worker produces and the standby's consumes.
type Replica struct {
	SRTPProfile uint16
	// KeyingMaterial is the DTLS-SRTP exporter output, with the node's keys in the DTLS server's position.
	KeyingMaterial []byte
	// UplinkIndexes is the highest SRTP packet index seen for each uplink SSRC.
	UplinkIndexes []UplinkIndex
	Media         forwarder.Replica
}

// UplinkIndex is the rollover counter and sequence number of one uplink SSRC.
type UplinkIndex = secure.StreamIndex
