package roster

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/protocol"
)

// MinRemovalLifetime is the least for which a Removal is kept. Nobody knows when the
// last earlier token expires. A longer one keeps more ended rooms in the store.
const MinRemovalLifetime = 30 * 24 * time.Hour

// maxRecentRemovals bounds the Removals by which a standby may lag before it is sent all of them.
const maxRecentRemovals = 1024

// Removal refuses the tokens of Identity, or of every identity if that is empty, that were issued up to LastIssueMillis, until Expiry.
type Removal struct {
	Identity string `json:"identity"`
	// RequestID, if it is set, makes this a cancellation, which refuses only the join with that ID.
	RequestID string `json:"requestId,omitempty"`
	// LastIssueMillis is on the wall clock, like a token's own times.
	LastIssueMillis int64           `json:"lastIssue"`
	Expiry          storeclock.Time `json:"clockExpiry"`
	// LastInvitationVersion refuses the invitations that Identity, or any host, has created up to that roster version.
	LastInvitationVersion uint64 `json:"lastInvitation,omitzero"`
	// MemberID is that of the latest member of Identity that was removed, or 0.
	MemberID protocol.MemberID `json:"member,omitzero"`
	// RefusedAttempt, if it is set, makes this the record of a join's refusal, which stops only its earlier attempts.
	RefusedAttempt uint32 `json:"refusedAttempt,omitzero"`
	// Result is set in a record with a RequestID and no Identity, which refuses nothing.
	Result CallResult `json:"result,omitzero"`
	// FormerJoins is likewise set in one such record of a room. It is immutable.
	FormerJoins *FormerJoins `json:"formerJoins,omitempty"`
	// Override, unless it is zero, makes this a record that refuses only those invitations.
	Override Override `json:"override,omitzero"`
}

// StageRevocation refuses the tokens that identity has at the wall time nowMillis. It has joined with token. It removes no member.
func (w *Writer) StageRevocation(identity string, token protocol.TokenPeriod, nowMillis int64) {
	removal := w.newRevocation(identity, token, w.Staged.version, nowMillis)
	switch present := w.Staged.GetMember(w.Staged.FindIdentity(identity)); {
	case present == nil:
		earlierVersion := w.getRemoval(removal).LastInvitationVersion
		if leave := w.Staged.FindIdentityLeave(identity); leave != nil && uint64(leave.Record.ID) <= earlierVersion {
			// The identity has not joined since its previous revocation, which decides whose guests may reload.
			removal.LastInvitationVersion = earlierVersion
		}
	case present.Token.IssueMillis <= removal.LastIssueMillis:
		removal.MemberID = present.ID
	default:
		// The identity has joined with a later token, whose invitations stay valid.
		removal.LastInvitationVersion = uint64(present.ID) - 1
	}
	w.stageRemoval(removal)
}

// HasRemovalOf reports whether a committed Removal names the member with id. That outlasts its leave in the log.
func (w *Writer) HasRemovalOf(id protocol.MemberID) bool {
	return slices.ContainsFunc(w.removals, func(removal Removal) bool { return removal.MemberID == id })
}

// FindInvitationRevocation returns the roster version at which the invitations of issuer became void, or 0 if they are valid.
// That includes the revocation of a host who has invited the issuer, and who may be the same person.
func (w *Writer) FindInvitationRevocation(issuer protocol.Issuer) (version uint64) {
	keys := []Removal{{}}
	for _, identity := range issuer.ListIdentities() {
		keys = append(keys, Removal{Identity: identity}, newOverrideKey(identity))
	}
	for _, key := range keys {
		if removal := w.getRemoval(key); w.isActive(removal) && issuer.RosterVersion <= removal.LastInvitationVersion {
			version = max(version, removal.LastInvitationVersion)
		}
	}
	return version
}

// StageRoomRevocation is StageRevocation for every identity. It covers the tokens of the members that had joined at version.
func (w *Writer) StageRoomRevocation(version uint64, nowMillis int64) {
	removal := w.newRevocation("", protocol.TokenPeriod{}, version, nowMillis)
	for _, record := range w.Staged.ListRecords()[:w.Staged.CountMembersUpTo(version)] {
		removal = removal.mergeTimes(w.newRevocation("", record.Token, version, nowMillis))
	}
	w.stageRemoval(removal)
}

func (w *Writer) newRevocation(identity string, token protocol.TokenPeriod, version uint64, nowMillis int64) Removal {
	lifetimeMillis := max(MinRemovalLifetime.Milliseconds(), token.ExpiryMillis-nowMillis)
	if token.IssueMillis != 0 {
		// The application may have issued another token with the same lifetime just now.
		lifetimeMillis = max(lifetimeMillis, token.ExpiryMillis-token.IssueMillis)
	}
	return Removal{
		// The issuer's clock may be ahead.
		Identity: identity, LastIssueMillis: max(nowMillis, token.IssueMillis, token.FutureIssueMillis),
		Expiry: w.Clock.GetUpperBound() + storeclock.Time(lifetimeMillis), LastInvitationVersion: version,
	}
}

// stageRemoval adds removal to any earlier one with its Identity and RequestID.
func (w *Writer) stageRemoval(removal Removal) {
	w.addRemoval(removal)
	w.StageHeader()
}

// addRemoval is stageRemoval that causes no write.
func (w *Writer) addRemoval(removal Removal) {
	removal = removal.mergeTimes(w.getRemoval(removal))
	w.stagedRemovals, w.stagedRemovalVersions = append(w.stagedRemovals, removal), append(w.stagedRemovalVersions, w.Staged.version)
	w.stagedHeader.RemovalExpiry = max(w.stagedHeader.RemovalExpiry, removal.Expiry)
}

// IsTokenRevoked reports whether a staged or committed Removal covers the token of record.
func (w *Writer) IsTokenRevoked(record *Record) bool {
	return slices.ContainsFunc([]string{record.Identity, ""}, func(identity string) bool {
		removal := w.getRemoval(Removal{Identity: identity})
		return w.isActive(removal) && record.Token.IssueMillis <= removal.LastIssueMillis
	})
}

func (w *Writer) isActive(removal Removal) bool { return w.Clock.GetLowerBound() < removal.Expiry }

// getRemoval returns the latest staged or committed Removal with the Identity and RequestID of key, or the zero value.
func (w *Writer) getRemoval(key Removal) Removal {
	for _, removal := range slices.Backward(w.stagedRemovals) {
		if removal.hasSameKey(key) {
			return removal
		}
	}
	if index, isFound := slices.BinarySearchFunc(w.removals, key, compareRemovals); isFound {
		return w.removals[index]
	}
	return Removal{}
}

// listExpiredRemovals returns up to maxCount expired Removals whose keys are not staged.
func (w *Writer) listExpiredRemovals(maxCount int) (removals []Removal) {
	for _, removal := range w.removals {
		if len(removals) < maxCount && !w.isActive(removal) && !slices.ContainsFunc(w.stagedRemovals, removal.hasSameKey) {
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
	kept := slices.DeleteFunc(slices.Clone(w.removals), func(removal Removal) bool { return slices.ContainsFunc(replaced, removal.hasSameKey) })
	w.removals = mergeRemovals(kept, committed.removals)
	w.stagedRemovals, w.removalCount = w.stagedRemovals[len(committed.removals):], w.removalCount+len(committed.removals)
	w.stagedRemovalVersions = w.stagedRemovalVersions[len(committed.removals):]
	w.recentRemovals = append(w.recentRemovals, committed.removals...)
	w.recentRemovals = w.recentRemovals[max(len(w.recentRemovals)-maxRecentRemovals, 0):]
}

// listRemovalsAfter returns the Removals that this Writer has committed after its first count, or else all.
func (w *Writer) listRemovalsAfter(count int) []Removal {
	if index := len(w.recentRemovals) - (w.removalCount - count); index >= 0 {
		return slices.Clip(w.recentRemovals[index:])
	}
	return w.removals
}

// HasActiveRemovals reports whether one of the room's Removals has not expired at clockTime.
func (h Header) HasActiveRemovals(clockTime storeclock.Time) bool { return clockTime < h.RemovalExpiry }

func (r Removal) hasSameKey(other Removal) bool { return compareRemovals(r, other) == 0 }

// mergeTimes returns the Removal that refuses what r or other does. Both have the same key, or other is zero.
func (r Removal) mergeTimes(other Removal) Removal {
	r.LastIssueMillis, r.Expiry = max(r.LastIssueMillis, other.LastIssueMillis), max(r.Expiry, other.Expiry)
	r.LastInvitationVersion, r.MemberID = max(r.LastInvitationVersion, other.LastInvitationVersion), max(r.MemberID, other.MemberID)
	r.RefusedAttempt = max(r.RefusedAttempt, other.RefusedAttempt)
	if other.Result.Serial > r.Result.Serial {
		r.Result = other.Result
	}
	if other.FormerJoins != nil && other.FormerJoins.Version > r.FormerJoins.Version {
		r.FormerJoins = other.FormerJoins
	}
	if other.Override.Serial > r.Override.Serial {
		r.Override = other.Override
	}
	return r
}

// mergeRemovals returns the union of left, which is in identity order, and right in that order. It modifies neither.
func mergeRemovals(left, right []Removal) []Removal {
	merged := slices.Grow([]Removal(nil), len(left)+len(right))
	for _, removal := range slices.SortedFunc(slices.Values(right), compareRemovals) {
		count, isFound := slices.BinarySearchFunc(left, removal, compareRemovals)
		if isFound {
			count++
		}
		merged, left = append(merged, left[:count]...), left[count:]
		if lastIndex := len(merged) - 1; lastIndex >= 0 && merged[lastIndex].hasSameKey(removal) {
			merged[lastIndex] = removal.mergeTimes(merged[lastIndex])
		} else {
			merged = append(merged, removal)
		}
	}
	return append(merged, left...)
}

func (r Removal) newPut(room string) store.Operation {
	return schema.NewPut(r.getKey(room), r)
}

// parseRemovals returns the Removals of entries in identity order.
func parseRemovals(entries []store.Entry) ([]Removal, error) {
	removals := make([]Removal, len(entries))
	for index, entry := range entries {
		var err error
		if removals[index], err = parseRemoval(entry); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(removals, compareRemovals)
	return removals, nil
}

func compareRemovals(a, b Removal) int {
	return cmp.Or(strings.Compare(a.Identity, b.Identity), strings.Compare(a.RequestID, b.RequestID),
		cmp.Compare(min(a.Override.Serial, 1), min(b.Override.Serial, 1)))
}

func (r Removal) getKey(room string) string {
	key := schema.GetRemovalPrefix(room) + url.PathEscape(r.Identity)
	if r.RequestID != "" {
		key += "/" + url.PathEscape(r.RequestID)
	} else if r.Override.Serial != 0 {
		key += "//override"
	}
	return key
}
