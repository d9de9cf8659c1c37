package gateway

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// dataBatchBytes of data messages are passed to a socket before it must drain. Every other
	// message waits behind them on a slow link. A smaller batch costs more calls between goroutines.
	dataBatchBytes = 16 << 10
	// drainTimeout is how long a client may take to read one batch. It exceeds the silence after which a client
	// reconnects by itself. One that has stopped reading is disconnected while its messages are still in the room's log.
	drainTimeout = 5 * time.Second
	// maxQueuedDataBytes bounds a queue that successive owners have filled, each with a window of its own.
	maxQueuedDataBytes = 8 << 20
	// maxFinalDataBytes may precede a client's own leave. They take under 2 s on a link of 300 kbps.
	maxFinalDataBytes = 64 << 10
	// A receipt is sent when a window has been used by 1/receiptsPerWindow.
	receiptsPerWindow = 4
)

// dataQueue holds the data messages that wait for one client's socket. Other messages overtake them.
type dataQueue struct {
	acceptsFragments bool
	parts            []dataPart
	// queuedBytes is the sum of the payloadBytes of parts.
	queuedBytes int
	// batchBytes have been passed to the socket since it last drained, and unreportedBytes since the latest receipt.
	batchBytes, unreportedBytes int
	// drainTime is when the socket was asked to drain, on the monitor's running clock, or 0.
	drainTime eventloop.RunningTime
	pacer     dataPacer
	// isPacing means that a timer will write the next part.
	isPacing bool
	// undrainedRosterCount counts the fragmented roster messages that the network has not taken yet.
	undrainedRosterCount int
}

// dataPart is one WebSocket message: the whole payload of a delivery, or a fragment that holds payloadBytes of it.
type dataPart struct {
	text         []byte
	payloadBytes int
	// isContinuation marks each fragment but the first.
	isContinuation bool
}

// fragmentCache holds the fragments of the latest delivery, which its recipients share.
type fragmentCache struct {
	delivery *wire.Delivery
	parts    []dataPart
}

func (f *fragmentCache) getParts(delivery *wire.Delivery) []dataPart {
	if f.delivery != delivery {
		f.delivery, f.parts = delivery, nil
		for index, fragment := range protocol.SplitMessage(delivery.Payload) {
			f.parts = append(f.parts, dataPart{protocol.ServerMessage{Fragment: &fragment}.Encode(), len(fragment.Text), index > 0})
		}
	}
	return f.parts
}

func (c *Connection) queueData(delivery *wire.Delivery) {
	if len(c.data.parts) == 0 && c.data.drainTime == 0 {
		c.data.pacer.handleEmptyQueue(c.gateway.loop.Now())
	}
	payload := delivery.Payload
	c.data.pacer.handleArrival(len(payload), delivery.RoomDataBytes)
	if c.data.acceptsFragments && len(payload) > protocol.FragmentBytes {
		c.data.parts = append(c.data.parts, c.gateway.fragments.getParts(delivery)...)
	} else {
		c.data.parts = append(c.data.parts, dataPart{text: payload, payloadBytes: len(payload)})
	}
	if c.data.queuedBytes += len(payload); c.data.queuedBytes > maxQueuedDataBytes {
		c.closeSocket()
		return
	}
	c.writeData()
}

func (c *Connection) writeData() {
	queue, now := &c.data, c.gateway.loop.Now()
	for len(queue.parts) > 0 && queue.drainTime == 0 && !queue.isPacing {
		if queue.isPacing = now < queue.pacer.nextTime; queue.isPacing {
			c.gateway.loop.RunAfter(queue.pacer.nextTime.Sub(now), c.handlePacerDeadline)
			break
		}
		part := queue.parts[0]
		queue.pacer.handleSend(now, len(part.text)-queue.pacer.takeCredit(part))
		c.sendDataPart()
		if queue.batchBytes += len(part.text); queue.batchBytes >= dataBatchBytes {
			queue.drainTime = c.gateway.monitor.GetRunningTime()
			c.socket.RunWhenDrained(c.handleDrain)
		}
	}
	if queue.unreportedBytes >= wire.AttachmentDataWindow/receiptsPerWindow && c.isAttached {
		link := c.route.link
		link.receipt.Written = append(link.receipt.Written, wire.WrittenData{AttachmentID: c.attachmentID, ByteCount: queue.unreportedBytes})
		queue.unreportedBytes = 0
		link.scheduleReceipt()
	}
}

func (c *Connection) handlePacerDeadline() {
	if !c.isClosed {
		c.data.isPacing = false
		c.writeData()
	}
}

func (c *Connection) handleDrain() {
	if queue := &c.data; !c.isClosed {
		// A client without a media session has the link to itself.
		if c.state.SessionID != 0 {
			queue.pacer.handleDrain(c.gateway.loop.Now(), queue.batchBytes, c.gateway.monitor.GetRunningTime().Sub(queue.drainTime), len(queue.parts) > 0)
		}
		queue.drainTime, queue.batchBytes = 0, 0
		c.writeData()
	}
}

// flushData passes the whole queue to the socket, although it has not drained.
func (c *Connection) flushData() {
	for len(c.data.parts) > 0 {
		c.sendDataPart()
	}
}

// sendDataPart passes the first part of the queue to the socket.
func (c *Connection) sendDataPart() {
	queue, part := &c.data, c.data.parts[0]
	queue.parts[0], queue.parts = dataPart{}, queue.parts[1:]
	c.socket.Send(part.text)
	queue.queuedBytes -= part.payloadBytes
	queue.unreportedBytes += part.payloadBytes
}

// endData replaces the data messages that would delay the client's own leave by a gap.
func (c *Connection) endData(hasUnsentData bool) {
	if c.data.queuedBytes > maxFinalDataBytes {
		c.data.parts, c.data.queuedBytes, hasUnsentData = nil, 0, true
	}
	if c.flushData(); hasUnsentData {
		c.socket.Send(protocol.ServerMessage{DataGap: &protocol.DataGap{Index: c.state.Cursor.DataIndex}}.Encode())
	}
}

func (c *Connection) hasStoppedReading() bool {
	return c.data.drainTime != 0 && c.data.undrainedRosterCount == 0 && c.gateway.monitor.GetRunningTime().Sub(c.data.drainTime) >= drainTimeout
}

// countDelivery adds a delivery of a data message to the next receipt.
func (l *nodeLink) countDelivery(delivery *wire.Delivery) {
	if l.receipt.Cost += delivery.GetCost(); l.receipt.Cost >= wire.LinkDataWindow/receiptsPerWindow {
		l.scheduleReceipt()
	}
}

// scheduleReceipt uses a timer so that the input of one loop iteration shares a receipt.
func (l *nodeLink) scheduleReceipt() {
	if l.isReceiptDue {
		return
	}
	l.isReceiptDue = true
	l.gateway.loop.RunAfter(0, func() {
		l.send(&wire.Envelope{DataReceipt: new(l.receipt)})
		l.receipt, l.isReceiptDue = wire.DataReceipt{}, false
	})
}
