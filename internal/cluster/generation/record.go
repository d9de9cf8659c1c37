// Package generation keeps the cluster from using a store that may have lost committed data.
//
// A generation is a period in which the store has lost nothing. A loss starts the next one, which waits until every
// earlier node has reported its copies of rooms or is retired. No timeout ends that wait.
//
// Tracker decides, from results and from what other processes have seen, whether the store can be used. Guard runs it
// around a store.Store, and takes the process's part in the wait.
package generation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/protocol"
)

// FirstID is the generation of the data and the resume tokens of a release without generations. Every other ID is random.
const FirstID = "1"

// maxAncestorCount bounds a Record. A process that has missed more generations starts a needless one.
const maxAncestorCount = 32

// Record is the value of schema.GenerationKey.
type Record struct {
	ID string `json:"id"`
	// Ancestors are the generations that this one has replaced, the latest first.
	Ancestors []string `json:"ancestors,omitempty"`
	// StoreID is that of the store at the generation's start, or at the latest verified restart.
	StoreID uint64 `json:"storeId,string"`
	// RestartRevision is the store's revision before the writes of an unverified restart, which must not hide a rollback.
	RestartRevision int64 `json:"restartRevision,omitzero"`
	// IsInitial means that the generation follows no known loss.
	IsInitial bool `json:"initial,omitzero"`
	IsWaiting bool `json:"waiting,omitzero"`
	// IsRestored means that the rosters are from a backup, and so may have members that were removed after it.
	IsRestored bool `json:"restored,omitzero"`
	// HasRegistry means that the store has every node of the generation RegistryID, or that an operator has asserted the end of the
	// others. RegistryID is empty if no process knew which generation was lost.
	HasRegistry bool   `json:"hasRegistry,omitzero"`
	RegistryID  string `json:"registryId,omitempty"`
	// StartRevision is that of the generation's first record. A header of an earlier revision is unreported.
	StartRevision int64 `json:"startRevision,omitzero"`
	// SurvivorWaitMillis is until when a first installation creates no room, because members of an unknown generation have resumed.
	SurvivorWaitMillis int64 `json:"survivorWait,omitzero"`
	// MinIssueMillis is the earliest issue time of an access token that joins. It replaces the lost revocations.
	MinIssueMillis int64 `json:"minIssue,omitzero"`
	// UpgradeTime is when this program first ran on a store of an earlier one, or 0.
	UpgradeTime storeclock.Time `json:"upgradeTime,omitzero"`

	// entry is where the record was read from.
	entry store.Entry
	// isOutdated means that entry has a format which earlier programs can read.
	isOutdated bool
}

// DecodeRecord takes the result of a Get of schema.GenerationKey. An absent key is the zero Record.
func DecodeRecord(entries []store.Entry) (Record, error) {
	if len(entries) == 0 {
		return Record{}, nil
	}
	record, format, err := schema.DecodeWithFormat[Record](entries[0])
	record.isOutdated = format < schema.LatestFormat
	record.entry, record.StartRevision = entries[0], cmp.Or(record.StartRevision, entries[0].Revision)
	return record, err
}

// NewSuccessor returns the waiting generation with id that replaces predecessors, in the store with storeID.
func NewSuccessor(id string, storeID uint64, predecessors ...Record) Record {
	successor := Record{ID: id, StoreID: storeID, IsWaiting: true}
	for _, predecessor := range predecessors {
		successor.addAncestors(append([]string{predecessor.ID}, predecessor.Ancestors...))
		successor.IsRestored = successor.IsRestored || predecessor.IsRestored && predecessor.IsWaiting
	}
	return successor
}

func (r *Record) addAncestors(ids []string) {
	all := slices.Concat(ids, r.Ancestors)
	r.Ancestors = nil
	for _, id := range all {
		if id != "" && id != r.ID && !r.Replaces(id) && len(r.Ancestors) < maxAncestorCount {
			r.Ancestors = append(r.Ancestors, id)
		}
	}
}

// markVerified accepts the restart after which the store has storeID.
func (r *Record) markVerified(storeID uint64) { r.StoreID, r.RestartRevision = storeID, 0 }

// Replaces reports whether the generation id precedes r.
func (r Record) Replaces(id string) bool { return slices.Contains(r.Ancestors, id) }

// getOpenID returns the latest generation, up to r, that is known to have opened.
func (r Record) getOpenID() string {
	if r.IsWaiting {
		return r.RegistryID
	}
	return r.ID
}

// NewReplacement returns the transaction that writes next, unless the store no longer has r.
func (r Record) NewReplacement(next Record) store.Transaction {
	// A report compares WaitingGenerationKey, because the record changes during the wait.
	mark := store.Operation{Kind: store.Delete, Key: schema.WaitingGenerationKey}
	if next.IsWaiting {
		mark = schema.NewPut(schema.WaitingGenerationKey, next.ID)
	}
	return store.Transaction{
		If:   []store.Condition{r.newUnchangedCondition()},
		Then: []store.Operation{{Kind: store.Put, Key: schema.GenerationKey, Value: schema.Encode(schema.LatestFormat, next)}, mark},
	}
}

func (r Record) newUnchangedCondition() store.Condition {
	return store.Condition{Key: schema.GenerationKey, Value: string(r.entry.Value)}
}

func (r Record) newWaitingCondition() store.Condition {
	return store.Condition{Key: schema.WaitingGenerationKey, Value: string(schema.NewPut(schema.WaitingGenerationKey, r.ID).Value)}
}

// CheckToken refuses an access token that a lost revocation may cover.
func (r Record) CheckToken(period protocol.TokenPeriod) *protocol.Error {
	isUndated, cause, event := period.IssueMillis == 0, "was issued before", "lost data or was restored"
	switch {
	case period.IssueMillis >= r.MinIssueMillis:
		return nil
	case r.IsInitial && (isUndated || period.IssueMillis == r.MinIssueMillis-r.MinIssueMillis%1000):
		// No loss is known, so only a token that is certainly earlier is refused. Most issuers round "iat" down to a second.
		return nil
	case r.IsInitial:
		event = "was created"
	case isUndated:
		cause = `has no valid "iat" claim, so it may be from before`
	}
	return &protocol.Error{Code: protocol.ErrorTokenExpired, IsFatal: true, Message: fmt.Sprintf(
		"the token %s the cluster's store %s at %s; mint a new one with a later \"iat\"",
		cause, event, time.UnixMilli(r.MinIssueMillis).UTC().Format(time.RFC3339),
	)}
}

// CheckResume refuses the resume of a member that has joined with period, if a restore may have undone its removal.
// After any other loss, a room continues only from a current copy.
func (r Record) CheckResume(period protocol.TokenPeriod) *protocol.Error {
	if !r.IsRestored {
		return nil
	}
	return r.CheckToken(period)
}
