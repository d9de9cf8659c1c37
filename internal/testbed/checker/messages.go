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

// storedOverheadBytes is about what the store needs for a message, apart from its text.
const storedOverheadBytes = 200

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
	run       *Run
	losses    []MessageLoss
	messages  []*message
	bySender  map[string][]*message
}

func checkMessages(run *Run, roommates []*Subject, verdict *Verdict) {
	c := messageCheck{
		verdict: verdict, roommates: roommates, run: run, bySender: map[string][]*message{},
		losses: run.listMessageLosses(roommates[0].Room.Index),
	}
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
	doubtAt := c.findDoubtTime()
	for _, receiver := range roommates {
		c.checkGaps(receiver, doubtAt)
		c.checkCompleteness(receiver)
	}
	c.checkEchoes()
}

func (c *messageCheck) addViolation(subject *Subject, at time.Duration, format string, arguments ...any) {
	c.verdict.add(PromiseDataMessages, DescribeParticipant(subject.Participant), at, format, arguments...)
}

func (c *messageCheck) collectDeliveries(receiver *Subject) {
	var lastIndex uint64
	var previousAt time.Duration
	lastSequences := map[*Subject]int{}
	for position, delivery := range receiver.Record.Deliveries {
		if delivery.IsGap {
			if c.isDestroyedIndex(lastIndex, previousAt) {
				// An earlier owner may continue the room.
				lastIndex = 0
			}
			continue
		}
		sent := c.bySender[delivery.Sender]
		if int(delivery.Sequence-1) >= len(sent) || sent[delivery.Sequence-1].Checksum != delivery.Checksum {
			c.addViolation(receiver, delivery.At, "received a message %d that %s did not send", delivery.Sequence, delivery.Sender)
			continue
		}
		entry := sent[delivery.Sequence-1]
		// A sender repeats a message without an echo, which gets a second index if its entry was lost.
		lossAt := min(c.findLossTime(entry.At, entry.Index), c.findLossTime(entry.At, delivery.Index))
		mayHaveTwoIndexes := lossAt != scenario.Forever && entry.EchoAt >= lossAt && entry.sender.hasGapSince(lossAt)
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
		case entry.sequence < lastSequences[entry.sender]:
			c.addViolation(receiver, delivery.At, "received %s after message %d", entry, lastSequences[entry.sender])
		}
		lastSequences[entry.sender] = entry.sequence
		if c.isDestroyedIndex(entry.Index, entry.At) {
			entry.Index = delivery.Index
		} else if !c.isDestroyedIndex(delivery.Index, entry.At) || entry.Index == 0 {
			entry.Index = max(entry.Index, delivery.Index)
		}
		lastIndex, previousAt = delivery.Index, entry.At
		entry.positions[receiver], entry.committedAt = position, min(entry.committedAt, delivery.At)
	}
}

// hasGapSince reports whether s was told of a gap at or after start, or its call ended.
func (s *Subject) hasGapSince(start time.Duration) bool {
	return !s.isPresentAtEnd || slices.ContainsFunc(s.Record.Deliveries, func(delivery Delivery) bool {
		return delivery.IsGap && start <= delivery.At
	})
}

// findLossTime returns when the message with index, sent at sentAt, lost its last copy, or scenario.Forever.
// index is 0 if it is unknown.
func (c *messageCheck) findLossTime(sentAt time.Duration, index uint64) time.Duration {
	for _, loss := range c.losses {
		if sentAt <= loss.At && (index == 0 || loss.HeldIndex < index && index <= loss.LastIndex) {
			return loss.At
		}
	}
	return scenario.Forever
}

func (c *messageCheck) isDestroyedIndex(index uint64, sentAt time.Duration) bool {
	return c.run.ExcusesDestroyedRooms && c.findLossTime(sentAt, index) != scenario.Forever
}

// isAvailable reports whether the servers must have had entry until at.
func (c *messageCheck) isAvailable(entry *message, at time.Duration) bool {
	return at < min(entry.At+messageRetention, c.findLossTime(entry.At, entry.Index))
}

// isLossReported reports whether entry was destroyed, and receiver has had the notice that the servers can give.
// It follows the messages that have survived, so it can be out of position.
// No loss explains that receiver had skipped entry before it.
func (c *messageCheck) isLossReported(entry *message, receiver *Subject, lastGapAt time.Duration) bool {
	lossAt := c.findLossTime(entry.At, entry.Index)
	precedesLoss := func(later Delivery) bool {
		return !later.IsGap && entry.Index != 0 && later.Index > entry.Index && entry.At <= later.At && later.At < lossAt
	}
	if lossAt == scenario.Forever || slices.ContainsFunc(receiver.Record.Deliveries, precedesLoss) {
		return false
	}
	return lastGapAt >= lossAt || !entry.sender.isPresentAtEnd && receiver.getWorkingTime(lossAt) < maxSettledLag
}

// findDoubtTime returns when the servers may first have lacked a message, or the means to exclude that. Those are gone
// if the store and a node are lost.
func (c *messageCheck) findDoubtTime() time.Duration {
	doubtAt := c.run.findOwnerLossTime()
	for _, loss := range c.losses {
		doubtAt = min(doubtAt, loss.At)
	}
	if destroyedAt, isDestroyed := c.run.DestroyedRooms[c.roommates[0].Room.Index]; isDestroyed && c.run.ExcusesDestroyedRooms {
		doubtAt = min(doubtAt, destroyedAt)
	}
	return doubtAt
}

// checkOrder requires each index to name one message, and the indexes of one sender to follow its sequences.
func (c *messageCheck) checkOrder() {
	lastSequences := map[*Subject]int{}
	for position, entry := range c.messages {
		switch {
		case entry.Index == 0 || c.isDestroyedIndex(entry.Index, entry.At):
			continue
		case position > 0 && c.messages[position-1].Index == entry.Index:
			c.addViolation(entry.sender, entry.committedAt, "%s has the index of %s", entry, c.messages[position-1])
		case entry.sequence < lastSequences[entry.sender]:
			c.addViolation(entry.sender, entry.committedAt, "%s is ordered after message %d", entry, lastSequences[entry.sender])
		}
		lastSequences[entry.sender] = entry.sequence
	}
}

// checkGaps allows a gap only from doubtAt, as the last delivery of a call that ends, or if the receiver's previous delivery is beyond the retention.
func (c *messageCheck) checkGaps(receiver *Subject, doubtAt time.Duration) {
	previousAt := receiver.Record.History.JoinAckAt
	for position, delivery := range receiver.Record.Deliveries {
		endsCall := position == len(receiver.Record.Deliveries)-1 && !receiver.isPresentAtEnd && delivery.At >= receiver.Record.EndAt-maxSettledLag
		if delivery.IsGap && !endsCall && delivery.At < doubtAt && delivery.At-previousAt < messageRetention {
			c.addViolation(receiver, delivery.At, "was told of a gap, although every message since %s must be stored", formatTime(previousAt))
			return
		}
		if sent := c.bySender[delivery.Sender]; int(delivery.Sequence-1) < len(sent) {
			previousAt = sent[delivery.Sequence-1].At
		}
	}
}

// checkCompleteness looks for a committed message that the receiver missed, unless it was unavailable and a gap said so.
func (c *messageCheck) checkCompleteness(receiver *Subject) {
	deliveries := receiver.Record.Deliveries
	lastGapAt, lastIndex, lastSequences := time.Duration(-1), uint64(0), map[string]int{}
	for _, delivery := range deliveries {
		if delivery.IsGap {
			lastGapAt = delivery.At
		}
		sent := c.bySender[delivery.Sender]
		if int(delivery.Sequence-1) >= len(sent) || !c.isDestroyedIndex(delivery.Index, sent[delivery.Sequence-1].At) {
			lastIndex = max(lastIndex, delivery.Index)
		}
		lastSequences[delivery.Sender] = max(lastSequences[delivery.Sender], int(delivery.Sequence))
	}
	for _, entry := range c.messages {
		if entry.committedAt == scenario.Forever || !entry.isMissingAt(receiver) {
			continue
		}
		if hasGapAt(deliveries, entry, lastGapAt) && !c.isAvailable(entry, lastGapAt) || c.isLossReported(entry, receiver, lastGapAt) {
			continue
		}
		isSkipped := entry.Index != 0 && entry.Index < lastIndex || entry.sequence < lastSequences[entry.sender.Identity]
		switch lag := receiver.getWorkingTime(entry.committedAt); {
		case isSkipped || lag > maxRosterLag:
			c.addViolation(receiver, entry.committedAt, "never received %s, which had a copy or has no gap in its position", entry)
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

// awaitsBudget reports whether the byte budget explains the room's missing echoes at end: in the last maxSettledLag the
// cluster has used most of it, and the room has committed messages, but only earlier ones.
func (c *messageCheck) awaitsBudget(end time.Duration) bool {
	const defaultBytesPerSecond, minUsage = 2_000_000, 0.7
	start, byteCount := end-maxSettledLag, 0
	isRecent := func(at time.Duration) bool { return start < at && at <= end }
	if !slices.ContainsFunc(c.messages, func(entry *message) bool { return isRecent(entry.committedAt) }) ||
		slices.ContainsFunc(c.messages, func(entry *message) bool { return isRecent(entry.committedAt) && isRecent(entry.At) }) {
		return false
	}
	type messageKey struct {
		room  *scenario.Room
		index uint64
	}
	committed := map[messageKey]bool{}
	for _, record := range c.run.Records {
		add := func(at time.Duration, index uint64) {
			if key := (messageKey{c.run.Plan.Participants[record.Index].Room, index}); isRecent(at) && !committed[key] {
				committed[key], byteCount = true, byteCount+key.room.Signalling.MessageBytes+storedOverheadBytes
			}
		}
		for _, sent := range record.SentMessages {
			add(sent.EchoAt, sent.Index)
		}
		// A removed sender gets no echo.
		for _, delivery := range record.Deliveries {
			add(delivery.At, delivery.Index)
		}
	}
	bytesPerSecond := cmp.Or(c.run.Plan.Scenario.Cluster.DataBytesPerSecond, defaultBytesPerSecond)
	return float64(byteCount) >= minUsage*float64(bytesPerSecond)*maxSettledLag.Seconds()
}

func (c *messageCheck) checkEchoes() {
	for _, sender := range c.roommates {
		for _, entry := range c.bySender[sender.Identity] {
			if entry.EchoAt == scenario.Forever && sender.getWorkingTime(entry.At) > maxSettledLag && !c.awaitsBudget(sender.Record.EndAt) {
				c.verdict.addUnfinished(sender, "has no echo of %s", entry)
				break
			}
		}
	}
}
