package roster

import (
	"net/url"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// TokenOverride keeps a host's decisions about one identity from being undone by a new join with an old token.
type TokenOverride struct {
	Identity string `json:"identity"`
	// Removal refuses the tokens that it covers, and RightsChange gives them Rights.
	Removal      TokenCutoff     `json:"removal,omitzero"`
	RightsChange TokenCutoff     `json:"rightsChange,omitzero"`
	Rights       protocol.Rights `json:"rights,omitzero"`
}

// TokenCutoff covers the tokens issued up to LastIssueMillis, until
// ExpiryMillis. Like a token's own times, these are on the wall clock.
type TokenCutoff struct {
	LastIssueMillis int64 `json:"lastIssue"`
	ExpiryMillis    int64 `json:"expiry"`
}

// CoversToken reports whether the cutoff applies to a token with period, at nowMillis.
func (c TokenCutoff) CoversToken(period protocol.TokenPeriod, nowMillis int64) bool {
	return nowMillis < c.ExpiryMillis && period.IssueMillis <= c.LastIssueMillis
}

// GetOverride returns the override of identity, which covers no token if there is none.
func (s *State) GetOverride(identity string) TokenOverride {
	if index, isFound := findOverride(s.overrides, identity); isFound {
		return s.overrides[index]
	}
	return TokenOverride{Identity: identity}
}

func (o *TokenOverride) getExpiryMillis() int64 {
	return max(o.Removal.ExpiryMillis, o.RightsChange.ExpiryMillis)
}

func getOverridePrefix(room string) string { return schema.GetRosterPrefix(room) + "overrides/" }

func getOverrideKey(room, identity string) string {
	return getOverridePrefix(room) + url.PathEscape(identity)
}

func (o *TokenOverride) newPut(room string) store.Operation {
	return schema.NewPut(getOverrideKey(room, o.Identity), o)
}

func findOverride(overrides []TokenOverride, identity string) (index int, isFound bool) {
	return slices.BinarySearchFunc(overrides, identity, func(override TokenOverride, identity string) int {
		return strings.Compare(override.Identity, identity)
	})
}

// putOverride applies override, which may be nil, to a list in identity order.
func putOverride(overrides []TokenOverride, override *TokenOverride) []TokenOverride {
	if override == nil {
		return overrides
	}
	index, isFound := findOverride(overrides, override.Identity)
	if isFound {
		overrides[index] = *override
		return overrides
	}
	return slices.Insert(overrides, index, *override)
}

// takeExpiredOverrides forgets up to maxCount expired overrides, and returns the operations
// that delete them. They have no effect any more, so the states need not wait for the commit.
func (w *Writer) takeExpiredOverrides(maxCount int) (operations []store.Operation) {
	nowMillis := w.loop.GetWallTime().ToStandard().UnixMilli()
	isExpired := func(override TokenOverride) bool { return override.getExpiryMillis() <= nowMillis }
	w.Committed.overrides = slices.DeleteFunc(w.Committed.overrides, func(override TokenOverride) bool {
		index, _ := findOverride(w.Staged.overrides, override.Identity)
		if !isExpired(override) || w.Staged.overrides[index] != override || len(operations) == maxCount {
			return false
		}
		w.Staged.overrides = slices.Delete(w.Staged.overrides, index, index+1)
		key := getOverrideKey(w.header.Room, override.Identity)
		operations = append(operations, store.Operation{Kind: store.Delete, Key: key})
		return true
	})
	return operations
}
