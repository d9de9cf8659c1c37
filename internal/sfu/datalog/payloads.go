package datalog

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
)

// ChunkBytes is the size from which a list of payloads is complete. Rooms take turns after each one.
const ChunkBytes = 64 << 10

// reference says who had acknowledged the messages of an entry before its commit. Their indexes are consecutive.
type reference struct {
	// Holders begins with the owner that accepted the messages.
	Holders    []roster.Grant `json:"holders"`
	FirstIndex uint64         `json:"first"`
	ByteCount  int            `json:"bytes"`
}

func (r *reference) getEpoch() profile.Epoch { return r.Holders[0].Epoch }

func (r *reference) namesProcess(holder roster.Grant) bool {
	return slices.ContainsFunc(r.Holders, func(named roster.Grant) bool { return isSameProcess(named, holder) })
}

func isSameProcess(a, b roster.Grant) bool {
	return a.Address == b.Address && a.Incarnation == b.Incarnation
}

// getPayload takes the log's owner, which has accepted a record that is still pending.
func (r *record) getPayload(owner roster.Grant) wire.Payload {
	if r.reference != nil {
		return wire.Payload{Epoch: r.reference.getEpoch(), Message: r.StoredMessage}
	}
	return wire.Payload{Epoch: owner.Epoch, Message: r.StoredMessage}
}

type payloadKey struct {
	epoch profile.Epoch
	index uint64
}

// PayloadCache holds the messages of one room that entries may reference, and its committed keys.
// The zero value is empty.
type PayloadCache struct {
	Mirror      Mirror
	messages    map[payloadKey]roster.StoredMessage
	prunedIndex uint64
}

// AddPayload keeps payload until RemoveThrough passes it, and reports whether it is new.
func (c *PayloadCache) AddPayload(payload wire.Payload) (isNew bool) {
	if c.messages == nil {
		c.messages = map[payloadKey]roster.StoredMessage{}
	}
	count := len(c.messages)
	c.messages[payloadKey{payload.Epoch, payload.Message.Data.Index}] = payload.Message
	return len(c.messages) > count
}

// RemoveThrough takes the index up to which a committed summary has replaced the room's entries.
func (c *PayloadCache) RemoveThrough(prunedIndex uint64) {
	if prunedIndex != c.prunedIndex {
		c.prunedIndex = prunedIndex
		maps.DeleteFunc(c.messages, func(key payloadKey, _ roster.StoredMessage) bool { return key.index <= prunedIndex })
	}
}

// ListPayloads returns one chunk of the payloads that the cache has at the start of each of ranges.
func (c *PayloadCache) ListPayloads(ranges []wire.PayloadRange) (payloads []wire.Payload) {
	byteCount := 0
	for _, requested := range ranges {
		for index := requested.FirstIndex; index <= requested.LastIndex && byteCount < ChunkBytes; index++ {
			message, isFound := c.messages[payloadKey{requested.Epoch, index}]
			if !isFound {
				break
			}
			payloads = append(payloads, wire.Payload{Epoch: requested.Epoch, Message: message})
			byteCount += GetSize(&message.Data)
		}
	}
	return payloads
}

// OfferPending makes ListCopies return the messages that are pending now, so that an entry can reference them.
func (l *Log) OfferPending() { l.copyIndex = l.GetLastIndex() }

// ListCopies returns the next payloads after index that holder needs: those that are offered, and those of earlier
// references that do not name it. It stops once it has maxBytes, and returns the position after them.
func (l *Log) ListCopies(holder roster.Grant, index uint64, maxBytes int) (payloads []wire.Payload, lastIndex uint64) {
	records := l.listBetween(index, l.GetCopyEndIndex())
	for position := range records {
		if maxBytes <= 0 {
			return payloads, records[position-1].Data.Index
		}
		record := &records[position]
		isRetained := record.reference != nil && !record.reference.namesProcess(holder)
		if record.summary == nil && (isRetained || record.Data.Index > l.committedIndex) {
			payloads, maxBytes = append(payloads, record.getPayload(l.owner)), maxBytes-record.byteCount
		}
	}
	return payloads, max(index, l.GetCopyEndIndex())
}

// GetCopyEndIndex returns the position at which a holder has every payload of ListCopies.
func (l *Log) GetCopyEndIndex() uint64 { return max(l.committedIndex, l.copyIndex) }

// AwaitedPayloads is what an owner lacks of the referenced messages.
type AwaitedPayloads struct {
	Ranges []wire.PayloadRange
	// Holders may still have them.
	Holders []roster.Grant
}

// ResolvePayloads completes the entries whose payloads are cached. It gives up an entry once lacksPayloads is true of
// its holders and of otherHolders. hasChanged means that readers can continue, and that ListCopies may have earlier
// payloads.
func (l *Log) ResolvePayloads(
	otherHolders []roster.Grant, lacksPayloads func(roster.Grant) bool,
) (awaited AwaitedPayloads, hasChanged bool) {
	if !slices.ContainsFunc(l.records, func(current record) bool { return current.isAwaited() }) {
		return awaited, false
	}
	resolved := make([]record, 0, len(l.records))
	for _, current := range l.records {
		if !current.isAwaited() {
			resolved = append(resolved, current)
			continue
		}
		records, missing := l.cache.findRecords(&current, l.expired.LastIndex)
		if missing != nil {
			holders := slices.DeleteFunc(slices.Concat(current.reference.Holders, otherHolders), lacksPayloads)
			if len(holders) > 0 {
				resolved = append(resolved, current)
				awaited.addRange(*missing, holders)
				continue
			}
			records = []record{newPlaceholder(current.summary, nil)}
		}
		l.retainedBytes -= current.byteCount
		for position := range records {
			records[position].commitTime = current.commitTime
			l.retainedBytes += records[position].byteCount
		}
		resolved, hasChanged = append(resolved, records...), true
	}
	l.records = resolved
	return awaited, hasChanged
}

func (a *AwaitedPayloads) addRange(missing wire.PayloadRange, holders []roster.Grant) {
	a.Ranges = append(a.Ranges, missing)
	for _, holder := range holders {
		if !slices.ContainsFunc(a.Holders, func(listed roster.Grant) bool { return isSameProcess(listed, holder) }) {
			a.Holders = append(a.Holders, holder)
		}
	}
}

// findRecords returns the messages of placeholder after expiredIndex, or else the range from the first missing one.
func (c *PayloadCache) findRecords(placeholder *record, expiredIndex uint64) ([]record, *wire.PayloadRange) {
	var records []record
	epoch, lastIndex := placeholder.reference.getEpoch(), placeholder.Data.Index
	for index := max(placeholder.reference.FirstIndex, expiredIndex+1); index <= lastIndex; index++ {
		message, isFound := c.messages[payloadKey{epoch, index}]
		if !isFound {
			return nil, &wire.PayloadRange{Epoch: epoch, FirstIndex: index, LastIndex: lastIndex}
		}
		found := newRecord(message)
		found.reference = placeholder.reference
		records = append(records, found)
	}
	return records, nil
}
