package wire

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The windows of the data messages from a node to a gateway. A node sends no further one while a window is
// full. Larger windows serve a longer round trip, and cost the gateway's memory and the delay of heartbeats.
const (
	// LinkDataWindow bounds the total Delivery.GetCost that the gateway has not reported as received.
	LinkDataWindow = 512 << 10
	// AttachmentDataWindow bounds the payload bytes that it has not reported as written to one client.
	AttachmentDataWindow = 128 << 10
	// recipientCost is the gateway's work for one recipient, in bytes of payload.
	recipientCost = 64
)

// IsData reports whether the windows apply to d.
func (d *Delivery) IsData() bool { return d.Cursor.DataIndex != 0 || d.IsUnreliable }

// GetCost returns the part of LinkDataWindow that d takes if it IsData.
func (d *Delivery) GetCost() int { return len(d.Payload) + recipientCost*len(d.AttachmentIDs) }

// DataReceipt reopens a node's windows. Its counts are the increase since the gateway's previous one.
type DataReceipt struct {
	Cost    int
	Written []WrittenData
}

// WrittenData counts the payload bytes that the gateway has passed to one client's socket.
type WrittenData struct {
	AttachmentID uint64
	ByteCount    int
}

// DataStatus lets a standby continue the retention of a room's messages. Its times are on the data log's own clock.
type DataStatus struct {
	Clock time.Duration
	// RetentionEndTime is until when no message expires by age, because of a replay.
	RetentionEndTime time.Duration
}

// MessageKey identifies one committed value of a room's message keys.
type MessageKey struct {
	// Offset is that of an entry. For a summary it is that of the first entry that has stayed in the store.
	Offset    uint64
	IsSummary bool
	// LastIndex is that of the last message that the value covers.
	LastIndex uint64
	ByteCount int
}

// MessageFragment has the Bytes of a key's value from index Start.
type MessageFragment struct {
	// CreationTime is that of the room's header.
	CreationTime eventloop.WallTime
	Key          MessageKey
	Start        int
	Bytes        []byte
}

// PayloadMessage asks a standby to keep Fragments, or acknowledges that.
type PayloadMessage struct {
	Room string
	// Incarnation is that of the sender.
	Incarnation uint64
	// ID is chosen by the sender of Fragments, and repeated in the acknowledgement.
	ID        uint64
	Fragments []MessageFragment
	IsAck     bool
}

// DataKeys goes from a gateway to a node whose HeartbeatReply has another DataKeyDigest, which answers with the union.
type DataKeys struct{ Keys datakey.Set }

// DataDemand is what a node has recently asked of the store, in fractions of the cluster's budget for data messages.
type DataDemand struct {
	Entries, Bytes float64
	// Joins counts the transactions with roster changes, in the unit of Entries.
	Joins float64
}

// DataShare is the fractions of that budget which a node may use.
type DataShare struct{ Entries, Bytes float64 }
