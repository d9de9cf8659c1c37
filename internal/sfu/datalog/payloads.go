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
	return slices.ContainsFunc(r.Holders, func(named roster.Grant) bool {
		return named.Address == holder.Address && named.Incarnation == holder.Incarnation
	})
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

// PayloadCache holds the messages of one room that entries may reference. The zero value is empty.
type PayloadCache struct {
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

// IsEmpty reports whether the cache has no payload.
func (c *PayloadCache) IsEmpty() bool { return len(c.messages) == 0 }

// ListPayloads returns one chunk of the payloads that the cache has at the start of each of ranges.
func (c *PayloadCache) ListPayloads(ranges []wire.PayloadRange) (payloads []wire.Payload) {
	byteCount := 0
	for _, requested := range ranges {
		for index := requested.FirstIndex; index <= requested.LastIndex && byteCount < ChunkBytes; index++ {
			message, isFound := c.messages[payloadKey{requested.Epoch, index}]
			if !isFound {
				break
			}
			payloads, byteCount = append(payloads, wire.Payload{Epoch: requested.Epoch, Message: message}), byteCount+GetSize(&message.Data)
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
		isRetained := record.summary == nil && record.reference != nil && !record.reference.namesProcess(holder)
		if isRetained || record.Data.Index > l.committedIndex {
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

// ResolvePayloads completes the entries whose payloads cache has. It gives up an entry once lacksPayloads is true of
// its holders and of otherHolders. hasChanged means that readers can continue, and that ListCopies may have earlier
// payloads.
func (l *Log) ResolvePayloads(
	cache *PayloadCache, otherHolders []roster.Grant, lacksPayloads func(roster.Grant) bool,
) (awaited AwaitedPayloads, hasChanged bool) {
	resolved := make([]record, 0, len(l.records))
	for _, current := range l.records {
		if !current.isAwaited() {
			resolved = append(resolved, current)
			continue
		}
		missing := wire.PayloadRange{
			Epoch: current.reference.getEpoch(), FirstIndex: max(current.reference.FirstIndex, l.expired.LastIndex+1), LastIndex: current.Data.Index,
		}
		var records []record
		for ; missing.FirstIndex <= missing.LastIndex; missing.FirstIndex++ {
			message, isFound := cache.messages[payloadKey{missing.Epoch, missing.FirstIndex}]
			if !isFound {
				break
			}
			records = append(records, record{message, nil, current.reference, GetSize(&message.Data), current.commitTime})
		}
		holders := slices.DeleteFunc(slices.Concat(current.reference.Holders, otherHolders), lacksPayloads)
		if isComplete := missing.FirstIndex > missing.LastIndex; !isComplete && len(holders) > 0 {
			resolved, awaited.Ranges = append(resolved, current), append(awaited.Ranges, missing)
			for _, holder := range holders {
				if !slices.Contains(awaited.Holders, holder) {
					awaited.Holders = append(awaited.Holders, holder)
				}
			}
			continue
		} else if !isComplete {
			records = []record{newPlaceholder(current.summary, nil)}
			records[0].commitTime = current.commitTime
		}
		l.retainedBytes -= current.byteCount
		for position := range records {
			l.retainedBytes += records[position].byteCount
		}
		resolved, hasChanged = append(resolved, records...), true
	}
	l.records = resolved
	return awaited, hasChanged
}
