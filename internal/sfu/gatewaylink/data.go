package gatewaylink

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/protocol"
)

// maxStepsPerCall bounds the reads of the log in one callback, to about 2 ms.
const maxStepsPerCall = 4096

// connectionData is one client's position in its room's data log. Each client reads the log at its own pace.
type connectionData struct {
	// log is nil until the connection starts to read it at sentIndex.
	log       *datalog.Log
	sentIndex uint64
	// unconfirmedBytes have been sent to the gateway, which has not reported them as written to the client.
	unconfirmedBytes int
	isWaiting        bool
}

// linkData paces the data messages to one gateway, over all rooms.
type linkData struct {
	unconfirmedCost int
	ramp            datalog.Ramp
	// isResumeScheduled means that a timer will call sendWaitingData.
	isResumeScheduled bool
	// waiting holds the connections that may have a message to receive, in the order of their turns.
	waiting []*Connection
	// unreliable holds the deliveries that have been charged to the windows, and wait only for the ramp.
	unreliable []*wire.Delivery
}

func (l *Link) isDataWindowOpen() bool {
	return l.data.unconfirmedCost < wire.LinkDataWindow
}

// advanceRamp reports whether the ramp allows a further message now. It assumes that the gateway is as distant as
// the most distant peer.
func (l *Link) advanceRamp() (isOpen bool) {
	l.data.ramp.Advance(l.links.config.Loop.Now(), l.links.config.Monitor.GetMaxRoundTrip())
	return l.data.ramp.IsOpen()
}

func (c *Connection) isDataWindowOpen() bool {
	return !c.isClosed && c.data.unconfirmedBytes < wire.AttachmentDataWindow
}

// findNextStep returns what the client receives next, and passes the messages that are not for it.
func (c *Connection) findNextStep() datalog.Step {
	if c.data.log == nil {
		return datalog.Step{IsAtEnd: true}
	}
	step := c.data.log.FindNext(c.record.ID, max(c.data.sentIndex, c.record.Admission.DataIndex))
	if step.IsEmpty() {
		c.data.sentIndex = step.Index
	}
	return step
}

func (c *Connection) queueForData() {
	if !c.data.isWaiting {
		c.link.data.waiting, c.data.isWaiting = append(c.link.data.waiting, c), true
	}
}

// sendWaitingData serves the waiting connections in rounds of one step each.
func (l *Link) sendWaitingData() {
	for ; len(l.data.unreliable) > 0 && l.advanceRamp(); l.data.unreliable = l.data.unreliable[1:] {
		l.sendDataDelivery(l.data.unreliable[0])
	}
	stepCount := 0
	for len(l.data.waiting) > 0 && stepCount < maxStepsPerCall && l.isDataWindowOpen() && l.advanceRamp() {
		count := min(len(l.data.waiting), maxStepsPerCall)
		round := l.data.waiting[:count:count]
		l.data.waiting, stepCount = l.data.waiting[count:], stepCount+count
		l.sendRound(round)
	}
	canSend := len(l.data.unreliable) > 0 || len(l.data.waiting) > 0 && l.isDataWindowOpen()
	if !canSend || l.data.isResumeScheduled {
		return
	}
	delay := time.Microsecond
	if !l.advanceRamp() {
		delay = l.data.ramp.GetEndTime().Sub(l.links.config.Loop.Now())
	}
	l.data.isResumeScheduled = true
	l.links.config.Loop.RunAfter(delay, func() {
		l.data.isResumeScheduled = false
		l.sendWaitingData()
	})
}

// sendRound gives the connections that need the same message one Delivery.
func (l *Link) sendRound(round []*Connection) {
	type group struct {
		step       datalog.Step
		recipients []*Connection
	}
	var groups []group
	positions := map[*protocol.Data]int{}
	for _, c := range round {
		if c.data.isWaiting = false; !c.isDataWindowOpen() {
			continue
		}
		step := c.findNextStep()
		if step.IsEmpty() {
			if !step.IsAtEnd {
				c.queueForData()
			}
			continue
		}
		position, isFound := positions[step.Message]
		if !isFound || step.Message == nil {
			position, groups = len(groups), append(groups, group{step: step})
			positions[step.Message] = position
		}
		groups[position].recipients = append(groups[position].recipients, c)
	}
	sentCount := 0
	for ; sentCount < len(groups) && l.isDataWindowOpen() && l.advanceRamp(); sentCount++ {
		l.sendStep(groups[sentCount].step, groups[sentCount].recipients...)
	}
	for _, next := range slices.Concat(groups[sentCount:], groups[:sentCount]) {
		for _, c := range next.recipients {
			c.queueForData()
		}
	}
}

// sendStep takes several recipients only for a step with a Message.
func (l *Link) sendStep(step datalog.Step, recipients ...*Connection) {
	first, message := recipients[0], protocol.ServerMessage{Data: step.Message}
	if step.AcknowledgedSequence != 0 {
		record := first.record
		first.Send(protocol.ServerMessage{Data: &protocol.Data{
			From: record.ID, FromIdentity: record.Identity, FromName: record.Name, Sequence: step.AcknowledgedSequence,
		}})
	}
	if step.IsGap {
		message.DataGap = &protocol.DataGap{Index: step.Index}
	} else if step.Message == nil {
		first.data.sentIndex = step.Index
		return
	}
	for _, c := range recipients {
		c.data.sentIndex = step.Index
	}
	l.sendDataDelivery(l.chargeDelivery(&wire.Delivery{Payload: message.Encode(), Cursor: wire.Cursor{DataIndex: step.Index}}, recipients))
}

// chargeDelivery addresses delivery to recipients, which are in one room, and charges the windows.
func (l *Link) chargeDelivery(delivery *wire.Delivery, recipients []*Connection) *wire.Delivery {
	delivery.RoomDataBytes = recipients[0].client.GetRelayedBytes()
	for _, c := range recipients {
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, c.Request.AttachmentID)
		c.data.unconfirmedBytes += len(delivery.Payload)
	}
	l.data.unconfirmedCost += delivery.GetCost()
	return delivery
}

func (l *Link) sendDataDelivery(delivery *wire.Delivery) {
	l.data.ramp.CountBytes(len(delivery.Payload))
	l.sendEnvelope(&wire.Envelope{Delivery: delivery})
}

// HandleDataReceipt may get counts that include an earlier link or connection, so no window exceeds its size.
func (l *Link) HandleDataReceipt(receipt *wire.DataReceipt) {
	l.data.unconfirmedCost = max(0, l.data.unconfirmedCost-receipt.Cost)
	for _, written := range receipt.Written {
		if c := l.connections.Get(written.AttachmentID); c != nil && c.record != nil {
			c.data.unconfirmedBytes = max(0, c.data.unconfirmedBytes-written.ByteCount)
			c.queueForData()
		}
	}
	l.sendWaitingData()
}

// StartReading makes the bound connection a reader of log, after index. It sends nothing yet.
func (c *Connection) StartReading(log *datalog.Log, index uint64) {
	c.data.log, c.data.sentIndex = log, index
}

// StartReadingAfterGap is StartReading for a client that is first told of a gap up to index.
func (c *Connection) StartReadingAfterGap(log *datalog.Log, index uint64) {
	c.data.log = log
	c.link.sendStep(datalog.Step{Index: index, IsGap: true}, c)
}

// GetDataIndex returns the connection's position in the log, if it has started to read.
func (c *Connection) GetDataIndex() (index uint64, isReading bool) {
	return c.data.sentIndex, c.data.log != nil
}

// SendDataThrough sends the messages up to lastIndex ahead of the connection's turn, as far as the windows allow.
func (c *Connection) SendDataThrough(lastIndex uint64) {
	for c.isDataWindowOpen() && c.link.isDataWindowOpen() {
		step := c.findNextStep()
		if step.Index > lastIndex || step.IsEmpty() && step.IsAtEnd {
			return
		}
		c.link.sendStep(step, c)
	}
}

// EndData precedes a leave that the client has not requested. It gets its remaining messages, or a gap.
// hasUnsentData applies only if the connection has not started to read.
func (c *Connection) EndData(hasUnsentData bool) {
	if log := c.data.log; log != nil {
		c.SendDataThrough(log.GetCommittedIndex())
		hasUnsentData = log.FindLastReceivedIndex(c.record.ID) > max(c.data.sentIndex, c.record.Admission.DataIndex)
	}
	// The gateway may also hold messages from an earlier attachment.
	if c.data.log = nil; hasUnsentData || c.data.unconfirmedBytes > 0 || c.Request.IsReattachment {
		c.SendDelivery(&wire.Delivery{EndsData: true, HasUnsentData: hasUnsentData})
	}
}

// SendCommittedData sends the committed messages that recipients have missed, now or when the windows allow.
func SendCommittedData(recipients ...*Connection) {
	var links []*Link
	for _, c := range recipients {
		c.queueForData()
		if !slices.Contains(links, c.link) {
			links = append(links, c.link)
		}
	}
	for _, link := range links {
		link.sendWaitingData()
	}
}

// SendUnreliable sends message to recipients, which are bound and in one room. It uses only half of
// each window, so that it never delays reliable messages for long, and it drops what does not fit.
func SendUnreliable(recipients []*Connection, message *protocol.Data) {
	var links []*Link
	groups := map[*Link][]*Connection{}
	for _, c := range recipients {
		if !c.record.Rights.HasAny() || c.data.unconfirmedBytes >= wire.AttachmentDataWindow/2 {
			continue
		}
		if groups[c.link] == nil {
			links = append(links, c.link)
		}
		groups[c.link] = append(groups[c.link], c)
	}
	payload := protocol.ServerMessage{Data: message}.Encode()
	for _, link := range links {
		if link.data.unconfirmedCost < wire.LinkDataWindow/2 {
			delivery := link.chargeDelivery(&wire.Delivery{Payload: payload, IsUnreliable: true}, groups[link])
			link.data.unreliable = append(link.data.unreliable, delivery)
			link.sendWaitingData()
		}
	}
}
