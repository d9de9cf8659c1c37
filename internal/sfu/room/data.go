package room

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/protocol"
)

const (
	// sequenceGapTimeout is how long a client without Data.FirstPending may take to fill a gap in its sequence.
	// A shorter one closes the connections of more clients whose repeats are only delayed.
	sequenceGapTimeout = 5 * time.Second
	// The delays after which a sender reconnects: when its sequence is unknown, and at datalog.MaxPendingBytes.
	sequenceRetryDelay = 50 * time.Millisecond
	backlogRetryDelay  = time.Second
	// maxDeferredPerStep bounds the messages that one callback accepts after the load of the log.
	maxDeferredPerStep = 1024
)

// roomData is the owner's state for data messages.
type roomData struct {
	// log is nil until the claim has committed.
	log *datalog.Log
	// inheritedStatus is from the previous owner, or zero.
	inheritedStatus wire.DataStatus
	// keyWaitTime is how long the load has waited for the key of an entry.
	keyWaitTime time.Duration
	// isOpen means that the log is loaded, and that deferred has run.
	isOpen bool
	// deferred holds the messages that have arrived before that, and the leaves that follow them.
	deferred      []func()
	deferredBytes int
	// waiters run once the log has committed their index.
	waiters    []commitWaiter
	write      dataWrite
	unreliable unreliableData
	// deliveryIdleTime is when the accepted messages no longer count toward maxDeliveryRate.
	deliveryIdleTime eventloop.Time
}

type commitWaiter struct {
	index    uint64
	callback func()
}

// senderState is what an owner knows of a sender, apart from the log.
type senderState struct {
	// skippedSequence precedes the first message that the sender still repeats.
	skippedSequence uint32
	// gapTime is when a message without FirstPending first followed a gap, on the monitor's running clock, or 0.
	gapTime eventloop.RunningTime
	// minAttempt, if it is not 0, is the lowest Attempt of a connection that was opened after restartSender.
	minAttempt uint32
	// isRestarted means that the next message is the first of such a connection.
	isRestarted bool
}

// getAcceptedSequence returns the sequence after which the member's next new message follows.
func (m *Member) getAcceptedSequence() uint32 {
	if log := m.room.data.log; log != nil {
		return max(m.sender.skippedSequence, log.GetAcceptedSequence(m.state.Record.ID))
	}
	return m.sender.skippedSequence
}

func (m *Member) handleData(message protocol.Data) {
	r, data, record := m.room, &m.room.data, &m.state.Record
	if message.IsQuery {
		m.answerDataQuery()
		return
	}
	if !record.Rights.CanSendData {
		m.sendForbidden("the member does not have the data right")
		return
	}
	message.From, message.FromIdentity, message.FromName, message.Index = record.ID, record.Identity, record.Name, 0
	message.RequestID = ""
	if message.IsUnreliable {
		r.relayUnreliable(message)
		return
	}
	switch size := datalog.GetSize(&message); {
	case data.isOpen:
		m.acceptData(message)
	case data.deferredBytes+size > datalog.MaxPendingBytes:
		m.closeForBacklog()
	default:
		data.deferredBytes += size
		r.runAfterDataLoad(func() {
			if data.deferredBytes -= size; r.members.Get(record.ID) == m {
				m.acceptData(message)
			}
		})
	}
}

// answerDataQuery tells a sender without the data right which of its messages are stored. The query has followed every
// transmission on its connection, and only a confirmed connection excludes that another owner has accepted more.
func (m *Member) answerDataQuery() {
	a := m.attachment
	if a.hasDataQuery || !a.isConfirmed {
		return
	}
	a.hasDataQuery = true
	m.runAfterOwnData(func() {
		switch a.hasDataQuery = false; {
		case a.IsClosed() || m.state.Record.Rights.CanSendData:
		case m.room.data.log.HasPendingMessage(m.state.Record.ID):
			// The right has returned for a moment.
			m.answerDataQuery()
		default:
			a.Send(protocol.ServerMessage{DataRefusal: &protocol.DataRefusal{
				Sequence: m.room.data.log.GetAcceptedSequence(m.state.Record.ID) + 1,
				Error:    protocol.Error{Code: protocol.ErrorForbidden, Message: "the member does not have the data right"},
			}})
		}
	})
}

// acceptData appends the sender's next message to the log. The echo is its acknowledgement.
func (m *Member) acceptData(message protocol.Data) {
	r, log, hasFirstPending := m.room, m.room.data.log, message.FirstPending != 0
	m.skipEchoedSequences(&message)
	acceptsRefusal := message.AcceptsRefusal
	message.FirstPending, message.AcceptsRefusal = 0, false
	switch accepted := m.getAcceptedSequence(); {
	case message.Sequence <= accepted:
		if a := m.attachment; a != nil && !log.HasEchoAfter(message.From, message.Sequence, a.dataStartIndex) {
			m.Send(protocol.ServerMessage{Data: &message})
		}
	case message.Sequence != accepted+1:
		// A message after a gap is repeated, in order, after Joined.
		if m.sender.gapTime == 0 && !hasFirstPending {
			m.sender.gapTime = r.service.config.GetRunningTime()
		}
	case log.GetPendingBytes()+datalog.GetSize(&message) > datalog.MaxPendingBytes:
		m.closeForBacklog()
	case m.chargeDeliveries(&message, acceptsRefusal):
		m.sender.gapTime = 0
		log.Append(message, protocol.MemberID(r.rosterVersion))
		r.service.data.getBudget().CountMessage(datalog.GetSize(&message))
		r.requestDataWrite()
	}
}

// skipEchoedSequences passes the sequences that the sender will not repeat: the gateway has refused them, or the store
// has lost them. Only the sender knows those, because a later message can overtake its repeats.
func (m *Member) skipEchoedSequences(message *protocol.Data) {
	firstPending := min(message.FirstPending, message.Sequence)
	if firstPending == 0 && m.sender.isRestarted {
		firstPending = message.Sequence
	}
	m.sender.isRestarted = false
	if firstPending != 0 {
		m.sender.skippedSequence = max(m.sender.skippedSequence, firstPending-1)
	}
}

// checkDataGap finds the first pending message of a client that does not name it: a new connection begins with that.
func (m *Member) checkDataGap() {
	gapTime := m.sender.gapTime
	if m.attachment != nil && gapTime != 0 && m.room.service.config.GetRunningTime().Sub(gapTime) >= sequenceGapTimeout {
		m.sender.minAttempt = m.state.Attempt + 1
		m.closeForRetry(sequenceRetryDelay,
			"the owner cannot tell the next data.sequence; resume, and repeat the unacknowledged messages")
	}
}

func (m *Member) closeForBacklog() {
	m.closeForRetry(backlogRetryDelay,
		fmt.Sprintf("%d bytes of the room's data messages wait for the store", datalog.MaxPendingBytes))
}

func (m *Member) closeForRetry(delay time.Duration, cause string) {
	if m.attachment != nil {
		m.attachment.Refuse(&protocol.Error{
			Code: protocol.ErrorUnavailable, Message: cause, RetryAfterMillis: delay.Milliseconds(),
		})
	}
}

// runAfterOwnData calls callback once the member's accepted messages have committed.
func (m *Member) runAfterOwnData(callback func()) {
	m.room.runAfterDataLoad(func() { m.runAfterAcceptedData(callback) })
}

// runAfterDataLoad calls callback once the log is loaded, and has the messages that arrived before.
func (r *Room) runAfterDataLoad(callback func()) {
	if r.data.isOpen {
		callback()
	} else {
		r.data.deferred = append(r.data.deferred, callback)
	}
}

func (m *Member) runAfterAcceptedData(callback func()) {
	if data := &m.room.data; data.log.HasPendingMessage(m.state.Record.ID) {
		data.waiters = append(data.waiters, commitWaiter{data.log.GetLastIndex(), callback})
	} else {
		callback()
	}
}

// runDeferredData follows the load of the log.
func (r *Room) runDeferredData() {
	data := &r.data
	for count := 0; len(data.deferred) > 0 && !r.isClosed; count++ {
		if count == maxDeferredPerStep {
			r.loop.RunAfter(time.Millisecond, r.runDeferredData)
			return
		}
		callback := data.deferred[0]
		data.deferred = data.deferred[1:]
		callback()
	}
	data.isOpen, data.deferred = true, nil
}

// runDataTick applies the retention.
func (r *Room) runDataTick() {
	log, now := r.data.log, r.loop.Now()
	if !r.data.isOpen {
		return
	}
	if !log.IsEmpty() {
		// The order of this iteration has no effect on the result.
		for a := range r.attachments {
			if index, isReading := a.GetDataIndex(); isReading {
				log.HandleReaderPosition(now, a.member.state.Record.ID, index)
			}
		}
		if log.ExpireByAge(now) {
			r.sendCommittedData()
		}
	}
	r.holders.ScheduleCopies()
	r.requestDataWrite()
}

// GetDataStatus returns the state of the retention for a standby.
func (r *Room) GetDataStatus() wire.DataStatus {
	if log := r.data.log; log != nil && log.IsLoaded() {
		return log.GetStatus(r.loop.Now())
	}
	return r.data.inheritedStatus
}
