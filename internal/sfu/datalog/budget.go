package datalog

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The default Rates leave a store of the documented size most of its capacity for rosters.
const (
	DefaultEntriesPerSecond = 2000
	DefaultBytesPerSecond   = 2_000_000
)

const (
	// A node may spend one second of its share at once, and at least minBurstEntries and minBurstBytes. With less,
	// the random arrivals of ordinary chat would wait in a large cluster.
	minBurstEntries = 16
	minBurstBytes   = 64 << 10
	// smallBatchBytes of messages never wait for the byte budget, so that bulk transfers do not delay chat. The budget of
	// entries bounds them.
	smallBatchBytes = 1 << 10
	// A room's turn takes minTurnBytes even if that causes a debt. With only the tokens of the moment, each turn would
	// take one message, and a room with short texts would get a fraction of the bytes of one with long texts.
	minTurnBytes = 32 << 10
	// MaxEntryBytes bounds the messages of one entry. A join waits for at most one such entry.
	MaxEntryBytes = 256 << 10
	// MaxSharedEntryBytes replaces it for the messages that accompany a roster change.
	MaxSharedEntryBytes = 32 << 10
	// demandPeriod is the time over which a node measures its demand.
	demandPeriod = 500 * time.Millisecond
)

// Rates is the budget of the whole cluster. A zero field means its default.
type Rates struct{ EntriesPerSecond, BytesPerSecond int }

// Budget is one node's part of the Rates, as two token buckets.
type Budget struct {
	entries, bytes bucket
	refillTime     eventloop.Time
	// counts has been measured since periodStartTime, and demand in the period before.
	counts, demand  wire.DataDemand
	periodStartTime eventloop.Time
}

type bucket struct{ clusterRate, minBurst, share, tokens float64 }

func (b *bucket) refill(elapsed time.Duration) {
	rate := b.clusterRate * b.share
	b.tokens = min(b.tokens+rate*elapsed.Seconds(), max(rate, min(b.minBurst, b.clusterRate)))
}

// NewBudget returns a Budget that has its minimum bursts, and earns more once it has a share.
func NewBudget(now eventloop.Time, rates Rates) *Budget {
	newBucket := func(rate int, minBurst float64) bucket {
		return bucket{clusterRate: float64(rate), minBurst: minBurst, tokens: min(minBurst, float64(rate))}
	}
	return &Budget{
		entries:    newBucket(cmp.Or(rates.EntriesPerSecond, DefaultEntriesPerSecond), minBurstEntries),
		bytes:      newBucket(cmp.Or(rates.BytesPerSecond, DefaultBytesPerSecond), minBurstBytes),
		refillTime: now, periodStartTime: now,
	}
}

// Advance must precede the other calls at a new time.
func (b *Budget) Advance(now eventloop.Time) {
	b.entries.refill(now.Sub(b.refillTime))
	b.bytes.refill(now.Sub(b.refillTime))
	b.refillTime = now
	if period := now.Sub(b.periodStartTime); period >= demandPeriod {
		entryCount, byteCount := b.entries.clusterRate*period.Seconds(), b.bytes.clusterRate*period.Seconds()
		b.demand = wire.DataDemand{
			Entries: b.counts.Entries / entryCount, Bytes: b.counts.Bytes / byteCount, Joins: b.counts.Joins / entryCount,
		}
		b.counts, b.periodStartTime = wire.DataDemand{}, now
	}
}

// SetShare takes the node's fractions of the Rates.
func (b *Budget) SetShare(share wire.DataShare) {
	b.entries.share, b.bytes.share = share.Entries, share.Bytes
}

// GetDemand returns the fractions of the Rates that the node has recently asked for, or needs to write its backlog of
// roomCount rooms and byteCount bytes within a second.
func (b *Budget) GetDemand(roomCount, byteCount int) wire.DataDemand {
	demand := b.demand
	demand.Entries = max(demand.Entries, float64(roomCount)/b.entries.clusterRate)
	demand.Bytes = max(demand.Bytes, float64(byteCount)/b.bytes.clusterRate)
	return demand
}

// CountMessage records the demand of an accepted message, which needs at most one entry.
func (b *Budget) CountMessage(byteCount int) {
	b.counts.Entries++
	b.counts.Bytes += float64(byteCount)
}

// CountRosterWrite records a transaction with roster changes. Those never wait, and reduce the cluster's budget.
func (b *Budget) CountRosterWrite() { b.counts.Joins++ }

// HasEntry reports whether a room may start a transaction for its messages.
func (b *Budget) HasEntry() bool { return b.entries.tokens >= 1 }

// TakeEntry charges such a transaction.
func (b *Budget) TakeEntry() { b.entries.tokens-- }

// GetInlineBytes returns how many of waitingBytes a room may store now.
func (b *Budget) GetInlineBytes(waitingBytes int) int {
	if waitingBytes <= smallBatchBytes {
		return waitingBytes
	}
	if b.bytes.tokens <= 0 {
		return 0
	}
	return min(waitingBytes, int(max(b.bytes.tokens, min(minTurnBytes, b.bytes.clusterRate/2))))
}

// TakeBytes charges byteCount, or returns an unused part if it is negative. A small batch causes no debt, which could
// keep larger ones waiting forever.
func (b *Budget) TakeBytes(byteCount int) {
	if tokens := b.bytes.tokens; byteCount <= smallBatchBytes {
		b.bytes.tokens = max(tokens-float64(byteCount), min(tokens, 0))
	} else {
		b.bytes.tokens -= float64(byteCount)
	}
}
