package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// OverrideLifetime is how long an Override lasts after its latest change. A longer one keeps more ended rooms in the store.
const OverrideLifetime = 12 * time.Hour

// Meeting is the room's state apart from its members. Only a Change replaces it, so it is ordered with the roster.
type Meeting struct {
	protocol.RoomState
	// StartVersion precedes the meeting's first join. Leaves and Overrides up to it are those of an earlier meeting.
	StartVersion uint64 `json:"start,omitzero"`
	// BlockVersions holds the latest change of each source in BlockedSources.
	BlockVersions protocol.SourceVersions `json:"blockVersions,omitzero"`
	// UnblockVersions holds the latest unblock-all of each source, among those before its version in BlockVersions.
	UnblockVersions protocol.SourceVersions `json:"unblockVersions,omitzero"`
}

// GetUnblockVersions returns the version of each source's latest unblock-all, or 0.
func (m Meeting) GetUnblockVersions() protocol.SourceVersions {
	versions := m.BlockVersions
	versions.SetVersion(m.BlockedSources.Intersect(protocol.Publishing{Microphone: true}), m.UnblockVersions.Microphone)
	versions.SetVersion(m.BlockedSources.Intersect(protocol.Publishing{Camera: true}), m.UnblockVersions.Camera)
	versions.SetVersion(m.BlockedSources.Intersect(protocol.Publishing{Screen: true}), m.UnblockVersions.Screen)
	return versions
}

// Admission is the position from which a member may receive the meeting.
type Admission struct {
	// Version is that of the change. A client below it has only its own entry.
	Version uint64 `json:"version"`
	// DataIndex is that of the last data message before it.
	DataIndex uint64 `json:"dataIndex,omitzero"`
}

// Override is what hosts have changed for one identity. It applies to each of its joins, with any token.
type Override struct {
	// Serial counts the identity's Overrides from 1, and Version is that of the change which has accompanied this one.
	Serial  uint32 `json:"serial"`
	Version uint64 `json:"version"`
	// PromotedRights and DemotedRights are disjoint.
	PromotedRights protocol.Rights `json:"promoted,omitzero"`
	DemotedRights  protocol.Rights `json:"demoted,omitzero"`
	// BlockedSources replaces the Meeting's for each source whose version in BlockVersions is later.
	BlockedSources protocol.Publishing     `json:"blocked,omitzero"`
	BlockVersions  protocol.SourceVersions `json:"blockVersions,omitzero"`
}

// GetMeeting returns the state at GetVersion.
func (s *State) GetMeeting() Meeting { return s.meeting }

// FindIdentityLeave returns the latest leave of identity in the log, or nil.
func (s *State) FindIdentityLeave(identity string) *Change {
	version, hasLeft := s.leaveVersions[identity]
	if !hasLeft {
		return nil
	}
	index, _ := slices.BinarySearchFunc(s.log, version, func(change Change, version uint64) int { return cmp.Compare(change.Version, version) })
	return &s.log[index]
}

// SetNextMeeting makes the next staged change carry meeting. The caller must stage one at once.
func (w *Writer) SetNextMeeting(meeting Meeting) { w.nextMeeting = &meeting }

func newOverrideKey(identity string) Removal {
	return Removal{Identity: identity, Override: Override{Serial: 1}}
}

// GetOverride returns the unexpired Override of identity that follows startVersion, or the zero value.
func (w *Writer) GetOverride(identity string, startVersion uint64) Override {
	if removal := w.getRemoval(newOverrideKey(identity)); w.isActive(removal) && removal.Override.Version > startVersion {
		return removal.Override
	}
	return Override{}
}

// StageOverride replaces that of identity, and sets its Serial and Version. It commits no later than the next staged change.
func (w *Writer) StageOverride(identity string, override Override) {
	override.Serial, override.Version = w.getRemoval(newOverrideKey(identity)).Override.Serial+1, w.Staged.version+1
	w.stageRemoval(Removal{Identity: identity, Expiry: w.Clock.GetUpperBound().Add(OverrideLifetime), Override: override})
}

// CountOverrides returns the number of unexpired Overrides after startVersion. It counts a staged one and the one that it replaces.
func (w *Writer) CountOverrides(startVersion uint64) (count int) {
	for _, removals := range [][]Removal{w.removals, w.stagedRemovals} {
		for index := range removals {
			if removals[index].Override.Version > startVersion && w.isActive(removals[index]) {
				count++
			}
		}
	}
	return count
}
