package roster

import "github.com/curvato/steadycall/internal/media/profile"

// A room passes only to higher epochs, so standbys rank by theirs. The epochs just below a standby's can be reserved,
// so that later standbys can rank before it without a change of its grant.

// reservedEpochCount is how often the standby before such a one can be replaced. Each reservation uses up that many
// of lostEpochMargin and epochJump.
const reservedEpochCount = 7

// EpochRange is the epochs between After and Before.
type EpochRange struct {
	After  profile.Epoch `json:"after"`
	Before profile.Epoch `json:"before"`
}

// IsEpochReserved reports whether epoch is below LastEpoch, and may still be granted.
// Any rise of LastEpoch ends the reservation, and so does every restoration of the room.
func (h Header) IsEpochReserved(epoch profile.Epoch) bool {
	reserved := h.ReservedEpochs
	return reserved.Before == h.LastEpoch && reserved.After < epoch && epoch < reserved.Before
}

// IssueLastGrant is IssueGrant for a standby that later ones may rank before.
func (w *Writer) IssueLastGrant(address string, incarnation uint64) Grant {
	header := &w.stagedHeader
	header.ReservedEpochs = EpochRange{header.LastEpoch, header.LastEpoch + reservedEpochCount + 1}
	header.LastEpoch = header.ReservedEpochs.Before
	return Grant{address, incarnation, header.LastEpoch}
}

// CanIssueGrantBefore reports whether an epoch is still reserved below that of the standby with grant.
func (w *Writer) CanIssueGrantBefore(grant Grant) bool {
	header := w.stagedHeader
	return grant.Epoch == header.LastEpoch && header.IsEpochReserved(header.ReservedEpochs.After+1)
}

// IssueReservedGrant is IssueGrant with a reserved epoch. CanIssueGrantBefore must hold.
func (w *Writer) IssueReservedGrant(address string, incarnation uint64) Grant {
	w.stagedHeader.ReservedEpochs.After++
	return Grant{address, incarnation, w.stagedHeader.ReservedEpochs.After}
}
