package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// messageRetention is how long the servers must be able to replay a data message.
const messageRetention = 60 * time.Second

// message is one reliable data message, with what all members observed of it.
type message struct {
	SentMessage
	sender   *Subject
	sequence int
	// committedAt is its first echo or delivery, or scenario.Forever.
	committedAt time.Duration
	// positions holds its position in the Deliveries of each member that received it.
	positions map[*Subject]int
}

func (m *message) String() string {
	return fmt.Sprintf("message %d of %s (index %d, sent at %s)", m.sequence, m.sender.Identity, m.Index, formatTime(m.At))
}

func (m *message) isAddressedTo(receiver *Subject) bool {
	return receiver != m.sender && (len(m.Recipients) == 0 || slices.Contains(m.Recipients, receiver.Record.History.MemberID))
}

// isMissingAt reports whether the message is owed to receiver, which has not received it.
func (m *message) isMissingAt(receiver *Subject) bool {
	_, isReceived := m.positions[receiver]
	return !isReceived && m.isAddressedTo(receiver) && m.At >= receiver.Record.History.JoinAckAt
}

// messageCheck checks the data messages of one room.
type messageCheck struct {
	verdict   *Verdict
	roommates []*Subject
	// lossAt is when a committed message may first have lost its last copy, or scenario.Forever.
	lossAt   time.Duration
	messages []*message
	bySender map[string][]*message
}

func checkMessages(roommates []*Subject, lossAt time.Duration, verdict *Verdict) {
	c := messageCheck{verdict: verdict, roommates: roommates, lossAt: lossAt, bySender: map[string][]*message{}}
	for _, sender := range roommates {
		for position, sent := range sender.Record.SentMessages {
			entry := &message{sent, sender, position + 1, sent.EchoAt, map[*Subject]int{}}
			c.messages, c.bySender[sender.Identity] = append(c.messages, entry), append(c.bySender[sender.Identity], entry)
		}
	}
	for _, receiver := range roommates {
		c.collectDeliveries(receiver)
	}
	slices.SortStableFunc(c.messages, func(a, b *message) int { return cmp.Compare(a.Index, b.Index) })
	c.checkOrder()
	for _, receiver := range roommates {
		c.checkGaps(receiver)
		c.checkCompleteness(receiver)
	}
	c.checkEchoes()
}

func (c *messageCheck) addViolation(subject *Subject, at time.Duration, format string, arguments ...any) {
	c.verdict.add(PromiseDataMessages, DescribeParticipant(subject.Participant), at, format, arguments...)
}

func (c *messageCheck) collectDeliveries(receiver *Subject) {
	var lastIndex uint64
	for position, delivery := range receiver.Record.Deliveries {
		if delivery.IsGap {
			continue
		}
		sent := c.bySender[delivery.Sender]
		if int(delivery.Sequence-1) >= len(sent) || sent[delivery.Sequence-1].Checksum != delivery.Checksum {
			c.addViolation(receiver, delivery.At, "received a message %d that %s did not send", delivery.Sequence, delivery.Sender)
			continue
		}
		entry := sent[delivery.Sequence-1]
		// A sender repeats a message without an echo, which gets a second index if its entry was lost.
		mayHaveTwoIndexes := entry.EchoAt >= c.lossAt && entry.sender.hasGapBetween(entry.At, entry.EchoAt)
		switch _, isRepeat := entry.positions[receiver]; {
		case isRepeat:
			c.addViolation(receiver, delivery.At, "received %s twice", entry)
		case !entry.isAddressedTo(receiver):
			c.addViolation(receiver, delivery.At, "received %s, whose recipients are %v", entry, entry.Recipients)
		case entry.EchoAt < receiver.Record.History.JoinRequestAt:
			c.addViolation(receiver, delivery.At, "received %s, which was echoed before the join", entry)
		case entry.Index != 0 && entry.Index != delivery.Index && !mayHaveTwoIndexes:
			c.addViolation(receiver, delivery.At, "received %s with index %d", entry, delivery.Index)
		case delivery.Index <= lastIndex:
			c.addViolation(receiver, delivery.At, "received %s with index %d, after index %d", entry, delivery.Index, lastIndex)
		}
		entry.Index, lastIndex = max(entry.Index, delivery.Index), delivery.Index
		entry.positions[receiver], entry.committedAt = position, min(entry.committedAt, delivery.At)
	}
}

// hasGapBetween reports whether s was told of a gap between start and end, or its call ended first.
func (s *Subject) hasGapBetween(start, end time.Duration) bool {
	return end == scenario.Forever && !s.isPresentAtEnd || slices.ContainsFunc(s.Record.Deliveries, func(delivery Delivery) bool {
		return delivery.IsGap && start <= delivery.At && delivery.At <= end
	})
}

// checkOrder requires each index to name one message, and the indexes of one sender to follow its sequences.
func (c *messageCheck) checkOrder() {
	lastSequences := map[*Subject]int{}
	for position, entry := range c.messages {
		switch {
		case entry.Index == 0:
			continue
		case position > 0 && c.messages[position-1].Index == entry.Index:
			c.addViolation(entry.sender, entry.committedAt, "%s has the index of %s", entry, c.messages[position-1])
		case entry.sequence < lastSequences[entry.sender]:
			c.addViolation(entry.sender, entry.committedAt, "%s is ordered after message %d", entry, lastSequences[entry.sender])
		}
		lastSequences[entry.sender] = entry.sequence
	}
}

// checkGaps allows a gap only from lossAt, or if the receiver's previous delivery is beyond the retention.
func (c *messageCheck) checkGaps(receiver *Subject) {
	previousAt := receiver.Record.History.JoinAckAt
	for _, delivery := range receiver.Record.Deliveries {
		if delivery.IsGap && delivery.At < c.lossAt && delivery.At-previousAt < messageRetention {
			c.addViolation(receiver, delivery.At, "was told of a gap, although every message since %s must be stored", formatTime(previousAt))
			return
		}
		if sent := c.bySender[delivery.Sender]; int(delivery.Sequence-1) < len(sent) {
			previousAt = sent[delivery.Sequence-1].At
		}
	}
}

// checkCompleteness looks for a committed message that the receiver missed without a notice of a gap.
func (c *messageCheck) checkCompleteness(receiver *Subject) {
	deliveries := receiver.Record.Deliveries
	lastGapAt, lastIndex, lastSequences := time.Duration(-1), uint64(0), map[string]int{}
	for _, delivery := range deliveries {
		if delivery.IsGap {
			lastGapAt = delivery.At
		}
		lastIndex = max(lastIndex, delivery.Index)
		lastSequences[delivery.Sender] = max(lastSequences[delivery.Sender], int(delivery.Sequence))
	}
	for _, entry := range c.messages {
		if entry.committedAt == scenario.Forever || !entry.isMissingAt(receiver) || hasGapAt(deliveries, entry, lastGapAt) {
			continue
		}
		isSkipped := entry.Index != 0 && entry.Index < lastIndex || entry.sequence < lastSequences[entry.sender.Identity]
		switch lag := receiver.getWorkingTime(entry.committedAt); {
		case isSkipped || lag > maxRosterLag:
			c.addViolation(receiver, entry.committedAt, "never received %s, and was told of no gap there", entry)
			return
		case lag > maxSettledLag:
			c.verdict.addUnfinished(receiver, "has not received %s", entry)
			return
		}
	}
}

// hasGapAt reports whether deliveries has a gap in the position of entry, or after its sending if that is unknown.
func hasGapAt(deliveries []Delivery, entry *message, lastGapAt time.Duration) bool {
	if lastGapAt < entry.At || entry.Index == 0 {
		return lastGapAt >= entry.At
	}
	hasGap := false
	for _, delivery := range deliveries {
		if delivery.Index > entry.Index {
			break
		}
		hasGap = delivery.IsGap
	}
	return hasGap
}

func (c *messageCheck) checkEchoes() {
	for _, sender := range c.roommates {
		for _, entry := range c.bySender[sender.Identity] {
			if entry.EchoAt == scenario.Forever && sender.getWorkingTime(entry.At) > maxSettledLag {
				c.verdict.addUnfinished(sender, "has no echo of %s", entry)
				break
			}
		}
	}
}
