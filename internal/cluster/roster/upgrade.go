package roster

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/protocol"
)

// This file interprets the data of earlier releases. For those without a store clock, it starts at 0 after their last write.

// UpgradeGracePeriod is how long the members of a room in an earlier format cannot time out. That upgrade
// stops every node and gateway, and a client may not reach a new gateway until all have been replaced.
const UpgradeGracePeriod = 10 * time.Minute

// maxIssuerSkew is the most by which a gateway accepts a token's issue time ahead of its own clock.
const maxIssuerSkew = time.Minute

// IsInUpgradeGrace reports whether the timeout of the member with id is suspended, after an upgrade at upgradeTime.
func (w *Writer) IsInUpgradeGrace(id protocol.MemberID, upgradeTime storeclock.Time) bool {
	return uint64(id) <= w.header.GraceVersion && w.Clock.GetLowerBound() < upgradeTime.Add(UpgradeGracePeriod)
}

// parseRemoval gives a Removal that expires by the wall clock its whole lifetime again, since no clock proves how much has passed.
func parseRemoval(entry store.Entry) (Removal, error) {
	stored, err := schema.Decode[struct {
		Removal
		WallExpiryMillis *int64 `json:"expiry"`
	}](entry)
	switch {
	case stored.WallExpiryMillis == nil:
	case stored.RequestID != "":
		stored.Expiry = storeclock.Time(0).Add(Retention)
	default:
		lifetime := storeclock.Time(*stored.WallExpiryMillis - stored.LastIssueMillis).Add(maxIssuerSkew)
		stored.Expiry = max(lifetime, storeclock.Time(0).Add(MinRemovalLifetime))
	}
	return stored.Removal, err
}

// upgradeFormat derives what earlier releases have not stored, in a Copy that has just been decoded.
func (c *Copy) upgradeFormat() {
	for index := range c.Members {
		c.Members[index].listRights(c.Header.UpgradeVersion)
	}
	for index := range c.Log {
		c.Log[index].Record.listRights(c.Header.UpgradeVersion)
	}
	if lastIndex := len(c.Log) - 1; c.Header.MemberCount == 0 && lastIndex >= 0 && c.Log[lastIndex].Reason == protocol.LeaveRoomEnded {
		c.Header.EndVersion = max(c.Header.EndVersion, c.Log[lastIndex].Version)
	}
}

// listRights sets MissingRights, which the record of a member that joined up to upgradeVersion lacks.
func (r *Record) listRights(upgradeVersion uint64) {
	if uint64(r.ID) <= upgradeVersion {
		r.MissingRights = protocol.GetDefaultRights().Subtract(r.Rights)
	}
}
