package roster

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// A join can be repeated for as long as its token is valid, which can exceed Retention. So a leave with such a token
// expires from the log only in a transaction after which the room's FormerJoins cover it.
const (
	// maxFormerJoins bounds that record to about 100 KB. The oldest joins are dropped first.
	maxFormerJoins = 1024
	// maxFormerJoinLifetime bounds how long the record keeps an ended room in the store.
	maxFormerJoinLifetime = 12 * time.Hour
)

// FormerJoins holds the joins of the members that have left up to Version, and whose tokens were then still valid.
type FormerJoins struct {
	Version uint64 `json:"version"`
	// Joins is immutable, and in the order of the leaves.
	Joins []FormerJoin `json:"joins"`
}

// FormerJoin is the outcome of the join whose identity and request ID have Digest.
type FormerJoin struct {
	Digest            uint64               `json:"digest"`
	ID                protocol.MemberID    `json:"id"`
	Reason            protocol.LeaveReason `json:"reason"`
	TokenExpiryMillis int64                `json:"expiry"`
}

// newFormerJoinsKey returns a key that no cancellation has, since each of those has an identity.
func newFormerJoinsKey() Removal { return Removal{RequestID: "former joins"} }

func hashJoin(record *Record) uint64 { return hashValue([]string{record.Identity, record.RequestID}) }

func (w *Writer) getFormerJoins() FormerJoins {
	if removal := w.getRemoval(newFormerJoinsKey()); w.isActive(removal) {
		return *removal.FormerJoins
	}
	return FormerJoins{}
}

// FindFormerJoin returns the committed leave of the join with the Identity and RequestID of record, which the log may lack, or nil.
func (w *Writer) FindFormerJoin(record *Record) *FormerJoin {
	if join := w.archivedJoins.findJoin(w.header.Room, record); join != nil {
		return join
	}
	joins := w.getFormerJoins().Joins
	if len(joins) == 0 {
		return nil
	}
	digest := hashJoin(record)
	if index := slices.IndexFunc(joins, func(join FormerJoin) bool { return join.Digest == digest }); index >= 0 {
		return &joins[index]
	}
	return nil
}

// addFormerJoins precedes the building of a batch. If that would prune a leave which FormerJoins must cover, it stages
// all such leaves of the log, so that a room writes the record at most once in Retention.
func (w *Writer) addFormerJoins() {
	former, nowMillis := w.getFormerJoins(), w.loop.GetWallTime().ToStandard().UnixMilli()
	isUncovered := func(change Change) bool {
		return change.Kind == protocol.ChangeLeave && change.Version > former.Version && change.Record.Token.ExpiryMillis > nowMillis
	}
	header := Header{LogTime: w.loop.Now().Add(w.logClockOffset), UnreportedVersion: w.stagedHeader.UnreportedVersion}
	if !slices.ContainsFunc(w.Committed.listExpiredChanges(header, maxBatchSize), isUncovered) {
		return
	}
	var joins []FormerJoin
	for _, change := range slices.Backward(w.Committed.log) {
		if len(joins) < maxFormerJoins && isUncovered(change) {
			joins = append(joins, FormerJoin{hashJoin(&change.Record), change.Record.ID, change.Reason, change.Record.Token.ExpiryMillis})
		}
	}
	for _, join := range slices.Backward(former.Joins) {
		if len(joins) < maxFormerJoins && join.TokenExpiryMillis > nowMillis {
			joins = append(joins, join)
		}
	}
	slices.Reverse(joins)
	var lifetimeMillis int64
	for _, join := range joins {
		lifetimeMillis = max(lifetimeMillis, min(join.TokenExpiryMillis-nowMillis, maxFormerJoinLifetime.Milliseconds()))
	}
	removal := newFormerJoinsKey()
	removal.FormerJoins = &FormerJoins{w.Committed.version, joins}
	removal.Expiry = w.Clock.GetUpperBound().Add(time.Duration(lifetimeMillis) * time.Millisecond)
	w.addRemoval(removal)
}
