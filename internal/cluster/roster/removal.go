package roster

import (
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// MinRemovalLifetime is the least for which a Removal is kept. Nobody knows when the
// last earlier token expires. A longer one keeps more ended rooms in the store.
const MinRemovalLifetime = 30 * 24 * time.Hour

// Removal refuses the tokens of Identity that were issued up to LastIssueMillis,
// until ExpiryMillis. Like a token's own times, these are on the wall clock.
type Removal struct {
	Identity        string `json:"identity"`
	LastIssueMillis int64  `json:"lastIssue"`
	ExpiryMillis    int64  `json:"expiry"`
}

// NewRemoval returns the Removal, at nowMillis, of an identity that has joined with token.
func NewRemoval(identity string, token protocol.TokenPeriod, nowMillis int64) Removal {
	expiryMillis := max(nowMillis+MinRemovalLifetime.Milliseconds(), token.ExpiryMillis)
	if token.IssueMillis != 0 {
		// The application may have issued another token with the same lifetime just now.
		expiryMillis = max(expiryMillis, nowMillis+token.ExpiryMillis-token.IssueMillis)
	}
	// The issuer's clock may be ahead.
	return Removal{Identity: identity, LastIssueMillis: max(nowMillis, token.IssueMillis, token.FutureIssueMillis), ExpiryMillis: expiryMillis}
}

// StageRemoval adds removal to any earlier one of its identity. It removes no member.
func (w *Writer) StageRemoval(removal Removal) {
	earlier := w.getRemoval(removal.Identity)
	removal.LastIssueMillis, removal.ExpiryMillis = max(removal.LastIssueMillis, earlier.LastIssueMillis), max(removal.ExpiryMillis, earlier.ExpiryMillis)
	w.stagedRemovals = append(w.stagedRemovals, removal)
	w.stagedHeader.RemovalExpiryMillis = max(w.stagedHeader.RemovalExpiryMillis, removal.ExpiryMillis)
	w.StageHeader()
}

// IsTokenRevoked reports whether a staged or committed Removal covers the token of record.
func (w *Writer) IsTokenRevoked(record *Record) bool {
	removal := w.getRemoval(record.Identity)
	return w.GetExpiryClock().ToStandard().UnixMilli() < removal.ExpiryMillis && record.Token.IssueMillis <= removal.LastIssueMillis
}

// getRemoval returns the latest staged or committed Removal of identity, or the zero value.
func (w *Writer) getRemoval(identity string) Removal {
	for _, removal := range slices.Backward(w.stagedRemovals) {
		if removal.Identity == identity {
			return removal
		}
	}
	if index, isFound := slices.BinarySearchFunc(w.removals, Removal{Identity: identity}, compareRemovals); isFound {
		return w.removals[index]
	}
	return Removal{}
}

// listNextRemovals returns the staged removals of the next batch, which may write a key only once.
func (w *Writer) listNextRemovals() (removals []Removal) {
	for _, removal := range w.stagedRemovals[:min(len(w.stagedRemovals), maxBatchSize)] {
		if slices.ContainsFunc(removals, removal.hasSameIdentity) {
			break
		}
		removals = append(removals, removal)
	}
	return removals
}

func (w *Writer) listExpiredRemovals(maxCount int) (removals []Removal) {
	for _, removal := range w.removals {
		if len(removals) < maxCount && removal.ExpiryMillis <= w.GetExpiryClock().ToStandard().UnixMilli() {
			removals = append(removals, removal)
		}
	}
	return removals
}

func (w *Writer) commitRemovals(committed *batch) {
	replaced := slices.Concat(committed.removals, committed.expiredRemovals)
	if len(replaced) == 0 {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(w.removals), func(removal Removal) bool { return slices.ContainsFunc(replaced, removal.hasSameIdentity) })
	w.removals = slices.SortedFunc(slices.Values(append(kept, committed.removals...)), compareRemovals)
	w.stagedRemovals, w.removalCount = w.stagedRemovals[len(committed.removals):], w.removalCount+len(committed.removals)
}

// HasActiveRemovals reports whether one of the room's Removals has not expired at wallTime.
func (h Header) HasActiveRemovals(wallTime time.Time) bool {
	return wallTime.UnixMilli() < h.RemovalExpiryMillis
}

func (r Removal) hasSameIdentity(other Removal) bool { return r.Identity == other.Identity }

func (r Removal) newPut(room string) store.Operation {
	return schema.NewPut(getRemovalKey(room, r.Identity), r)
}

// parseRemovals returns the Removals of entries in identity order.
func parseRemovals(entries []store.Entry) ([]Removal, error) {
	removals, err := schema.DecodeAll[Removal](entries)
	return slices.SortedFunc(slices.Values(removals), compareRemovals), err
}

func compareRemovals(a, b Removal) int { return strings.Compare(a.Identity, b.Identity) }

func getRemovalKey(room, identity string) string {
	return schema.GetRemovalPrefix(room) + url.PathEscape(identity)
}
