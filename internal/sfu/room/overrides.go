package room

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

const (
	// RemovalLifetime is how long a removal refuses earlier tokens, unless the member's own token lasts longer.
	// The store keeps the room meanwhile.
	RemovalLifetime = 30 * 24 * time.Hour
	// RightsLifetime is how long changed rights replace those of earlier tokens.
	// It outlasts a meeting, and ends before the next day's in the same room.
	RightsLifetime = 12 * time.Hour
)

func (r *Room) getWallMillis() int64 { return r.loop.GetWallTime().ToStandard().UnixMilli() }

// newCutoff covers the tokens issued so far. That includes record's own, even if its issuer's clock is ahead.
func (r *Room) newCutoff(record *roster.Record, lifetime time.Duration) roster.TokenCutoff {
	nowMillis := r.getWallMillis()
	return roster.TokenCutoff{
		LastIssueMillis: max(nowMillis, record.Token.IssueMillis), ExpiryMillis: nowMillis + lifetime.Milliseconds(),
	}
}

func (r *Room) newRemovalOverride(record *roster.Record) *roster.TokenOverride {
	override := r.Writer.Staged.GetOverride(record.Identity)
	cutoff := r.newCutoff(record, RemovalLifetime)
	cutoff.ExpiryMillis = max(cutoff.ExpiryMillis, record.Token.ExpiryMillis, override.Removal.ExpiryMillis)
	override.Removal = cutoff
	return &override
}

func (r *Room) newRightsOverride(record *roster.Record) *roster.TokenOverride {
	override := r.Writer.Staged.GetOverride(record.Identity)
	override.RightsChange, override.Rights = r.newCutoff(record, RightsLifetime), record.Rights
	return &override
}

// authorizeJoin returns the record of a join after the decisions that hosts have made since its token was issued.
func (r *Room) authorizeJoin(record roster.Record) (roster.Record, *protocol.Error) {
	override, nowMillis := r.Writer.Staged.GetOverride(record.Identity), r.getWallMillis()
	if override.Removal.CoversToken(record.Token, nowMillis) {
		removalTime := time.UnixMilli(override.Removal.LastIssueMillis).UTC().Format(time.RFC3339)
		return record, &protocol.Error{
			Code: protocol.ErrorForbidden, LeaveReason: protocol.LeaveRemoved,
			Message: fmt.Sprintf("identity %q was removed from the room at %s, and needs a token with a later \"iat\"",
				record.Identity, removalTime),
		}
	}
	if override.RightsChange.CoversToken(record.Token, nowMillis) {
		record.Rights = override.Rights
	}
	if !record.Rights.CanPublish {
		record.Publishing = protocol.Publishing{}
	}
	return record, nil
}
