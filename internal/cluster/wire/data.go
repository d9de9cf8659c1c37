package wire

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

// GetCost returns the part of LinkDataWindow that a Delivery with a Cursor.DataIndex takes.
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
