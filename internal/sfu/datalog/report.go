package datalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// Report writes the keys of a Mirror that the store lacks, a page at a time. Until IsComplete, the caller runs
// GetNextRead, and then the result of TakeWrite. Any number of nodes may do so at once: the store gets their union.
type Report struct {
	header roster.Header
	// summary is the Mirror's, unless its value is nil.
	summary      wire.MessageKey
	summaryValue []byte
	// entries has the puts of the remaining pages, in key order.
	entries []store.Operation
}

// NewReport returns the Report of the present keys. header is the stored one.
func (m *Mirror) NewReport(header roster.Header) *Report {
	report := &Report{header: header}
	if !header.IsStored() || header.CreationTime != m.creationTime {
		return report
	}
	report.summary, report.summaryValue = m.summary, m.values[m.summary]
	for _, key := range m.stream {
		if !key.IsSummary && key.Offset >= header.Messages.StartOffset {
			name := roster.GetMessageEntryKey(header.Room, key.Offset)
			report.entries = append(report.entries, store.Operation{Kind: store.Put, Key: name, Value: m.values[key.MessageKey]})
		}
	}
	// A transaction may write a key only once. Two histories can have used one offset, and the later addition stays.
	slices.Reverse(report.entries)
	slices.SortStableFunc(report.entries, func(a, b store.Operation) int { return cmp.Compare(a.Key, b.Key) })
	report.entries = slices.CompactFunc(report.entries, func(a, b store.Operation) bool { return a.Key == b.Key })
	return report
}

// IsComplete reports whether TakeWrite has returned every key.
func (r *Report) IsComplete() bool { return r.summaryValue == nil && len(r.entries) == 0 }

// getNextPage leaves one operation for the summary.
func (r *Report) getNextPage() []store.Operation {
	count, byteCount := 0, 0
	for ; count < min(len(r.entries), store.MaxOperations-1) && byteCount < roster.MessagePageBytes; count++ {
		byteCount += len(r.entries[count].Value)
	}
	return r.entries[:count]
}

// GetNextRead returns the read of what the store has of the next page.
func (r *Report) GetNextRead() (read store.Transaction) {
	if r.summaryValue != nil {
		read.Then = append(read.Then, store.Operation{Kind: store.Get, Key: roster.GetMessageSummaryKey(r.header.Room)})
	}
	if page := r.getNextPage(); len(page) > 0 {
		read.Then = append(read.Then, store.Operation{Kind: store.Get, Key: page[0].Key, End: page[len(page)-1].Key + "\x00"})
	}
	return read
}

// TakeWrite takes the result of GetNextRead, and advances. The write has no operation if the store has the page.
// If it does not succeed, the caller must start a new Report.
func (r *Report) TakeWrite(result store.Result) store.Transaction {
	stored := map[string]store.Entry{}
	for _, entry := range slices.Concat(result.Entries...) {
		stored[entry.Key] = entry
	}
	write := store.Transaction{If: []store.Condition{{Key: schema.GetHeaderKey(r.header.Room), Value: r.header.Encoded}}}
	if key := roster.GetMessageSummaryKey(r.header.Room); r.summaryValue != nil {
		if known, err := schema.Decode[summary](stored[key]); err != nil || known.LastIndex < r.summary.LastIndex {
			write.If = append(write.If, store.Condition{Key: key, Revision: stored[key].Revision})
			write.Then = append(write.Then, store.Operation{Kind: store.Put, Key: key, Value: r.summaryValue})
		}
	}
	page := r.getNextPage()
	for _, put := range page {
		if !bytes.Equal(stored[put.Key].Value, put.Value) {
			write.Then = append(write.Then, put)
		}
	}
	r.summaryValue, r.entries = nil, r.entries[len(page):]
	return write
}
