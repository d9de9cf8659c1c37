package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// OverrideLifetime is how long an Override lasts after its latest change. It must exceed protocol.InvitationLifetime.
// A longer one keeps more ended rooms in the store.
const OverrideLifetime = 12 * time.Hour

// MeetingTimeout is how long an empty room keeps its meeting. It outlasts the reload of its only member.
// A longer one keeps more later meetings out of a room that was left locked.
const MeetingTimeout = 2 * time.Minute

// Meeting is the room's state apart from its members. Only a Change replaces it, so it is ordered with the roster.
// The join that starts a meeting carries one in which every field but StartVersion is zero.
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
	// Serial counts the identity's Overrides from 1, and Version is the roster's when this one was staged.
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

// IsMeetingEndStored reports whether the latest meeting has been ended by a request, or the room has had none.
func (h Header) IsMeetingEndStored() bool {
	return h.MemberCount == 0 && (!h.IsStored() || h.EndVersion > h.Meeting.StartVersion)
}

// hasMeetingEnded reports whether the next join starts a meeting, in the state of h and log at now and reading.
func (h Header) hasMeetingEnded(log []Change, now eventloop.WallTime, reading storeclock.Reading) bool {
	return h.MemberCount == 0 && (h.EndVersion > h.Meeting.StartVersion || len(log) == 0 || log[len(log)-1].GetAge(now, reading) >= MeetingTimeout)
}

// HasMeetingEnded reports whether the next staged join starts a meeting. Staged.GetMeeting is then that of the previous one.
func (w *Writer) HasMeetingEnded(now eventloop.WallTime) bool {
	header := Header{MemberCount: w.Staged.GetMemberCount(), EndVersion: w.GetEndVersion(), Meeting: w.Staged.meeting}
	return header.hasMeetingEnded(w.Staged.log, now, w.Clock.GetReading())
}

// GetEndVersion returns the staged Header.EndVersion.
func (w *Writer) GetEndVersion() uint64 { return w.stagedHeader.EndVersion }

// StageMeetingEnd stores an end at version, at which the room is empty. It commits with the change of version, and uses none itself.
func (w *Writer) StageMeetingEnd(version uint64) {
	w.stagedHeader.EndVersion = max(w.stagedHeader.EndVersion, version)
	w.StageHeader()
}

// GetAge returns the time from a leave to now, at which the store's clock has reading. That clock is too coarse by itself.
func (c *Change) GetAge(now eventloop.WallTime, reading storeclock.Reading) time.Duration {
	return reading.BoundAge(c.ClockReading, time.Duration(c.ClockLagSeconds)*time.Second, now.ToStandard().Sub(c.Time.ToStandard()))
}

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
	wasDemoted := w.GetOverride(identity, w.Staged.GetMeeting().StartVersion).DemotedRights.IsHost
	override.Serial, override.Version = w.getRemoval(newOverrideKey(identity)).Override.Serial+1, w.Staged.version
	removal := Removal{Identity: identity, Expiry: w.Clock.GetUpperBound().Add(OverrideLifetime), Override: override}
	if override.DemotedRights.IsHost && !wasDemoted {
		removal.LastInvitationVersion = w.Staged.version
	}
	w.stageRemoval(removal)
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
