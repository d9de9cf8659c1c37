package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

type requestKey struct{ identity, requestID string }

func getRequestKey(record *Record) requestKey { return requestKey{record.Identity, record.RequestID} }

// State is a roster in memory. Its records and changes are immutable.
type State struct {
	version    uint64
	members    sorted.Map[protocol.MemberID, *Record]
	identities map[string]protocol.MemberID
	// requests covers the members, and the former members whose leave is in log.
	requests map[requestKey]protocol.MemberID
	log      []Change
	// sectionSizes holds the number of members by Record.Section.
	sectionSizes []int
	meeting      Meeting
	mutes        RoomMutes
	// leaveVersions holds the latest leave in log of each identity.
	leaveVersions map[string]uint64
}

// buildState passes the State of room to done. A large one takes several steps of loop.
func buildState(loop *eventloop.Loop, room Copy, done func(*State)) {
	state := &State{
		version:       room.Header.Version,
		identities:    map[string]protocol.MemberID{},
		requests:      map[requestKey]protocol.MemberID{},
		log:           slices.Clip(room.Log),
		meeting:       room.Header.Meeting,
		mutes:         room.Header.Mutes,
		leaveVersions: map[string]uint64{},
	}
	eventloop.VisitInSteps(loop, room.Log, func(change Change) {
		if change.Kind == protocol.ChangeLeave {
			state.recordLeave(&change)
		}
	}, func() {
		eventloop.VisitInSteps(loop, room.Members, state.putMember, func() { done(state) })
	})
}

// GetVersion returns the version of the latest change.
func (s *State) GetVersion() uint64 { return s.version }

// GetMemberCount returns the number of members.
func (s *State) GetMemberCount() int { return s.members.GetCount() }

// CountMembersUpTo returns the number of members that joined at version or earlier.
func (s *State) CountMembersUpTo(version uint64) int {
	return s.members.CountKeysUpTo(protocol.MemberID(version))
}

// GetMember returns a member, or nil.
func (s *State) GetMember(id protocol.MemberID) *Record { return s.members.Get(id) }

// ListRecords returns the members in ID order.
func (s *State) ListRecords() []*Record { return s.members.ListValues() }

// ListMembers returns the members that the client of viewer has, in ID order.
func (s *State) ListMembers(viewer Viewer) []protocol.Member {
	members := []protocol.Member{}
	for record := range s.members.IterateValues() {
		if viewer.canSee(record) {
			members = append(members, record.Member)
		}
	}
	return members
}

// FindIdentity returns the ID of the member with identity, or 0.
func (s *State) FindIdentity(identity string) protocol.MemberID { return s.identities[identity] }

// FindRequest returns the ID that a join received, or 0. The member may have left since.
func (s *State) FindRequest(identity, requestID string) protocol.MemberID {
	return s.requests[requestKey{identity, requestID}]
}

// FindLeave returns the leave of a former member, or nil if it is not in the log.
func (s *State) FindLeave(id protocol.MemberID) *Change {
	return s.FindLastChange(func(change *Change) bool { return change.Kind == protocol.ChangeLeave && change.Record.ID == id })
}

// FindLastChange returns the last change in the log that satisfies isMatch, or nil.
func (s *State) FindLastChange(isMatch func(*Change) bool) *Change {
	for index := len(s.log) - 1; index >= 0; index-- {
		if change := &s.log[index]; isMatch(change) {
			return change
		}
	}
	return nil
}

// GetChanges returns the changes after version. isComplete is false if the log starts later, or skips some.
func (s *State) GetChanges(version uint64) (changes []Change, isComplete bool) {
	if version >= s.version {
		return nil, true
	}
	missingCount := s.version - version
	if missingCount > uint64(len(s.log)) || s.log[len(s.log)-int(missingCount)].Version != version+1 {
		return nil, false
	}
	return s.log[len(s.log)-int(missingCount):], true
}

// FindChangeAfter returns the first change in the log that follows version and satisfies isMatch, or nil.
func (s *State) FindChangeAfter(version uint64, isMatch func(*Change) bool) (first *Change) {
	for index := len(s.log) - 1; index >= 0 && s.log[index].Version > version; index-- {
		if isMatch(&s.log[index]) {
			first = &s.log[index]
		}
	}
	return first
}

func (s *State) putMember(record Record) {
	if s.members.Get(record.ID) == nil {
		s.addToSection(record.Section, 1)
	}
	s.members.Put(record.ID, &record)
	s.identities[record.Identity] = record.ID
	s.requests[getRequestKey(&record)] = record.ID
}

func (s *State) recordLeave(change *Change) {
	s.leaveVersions[change.Record.Identity] = change.Version
	s.requests[getRequestKey(&change.Record)] = change.Record.ID
}

func (s *State) applyChange(change Change) {
	s.version = change.Version
	s.log = append(s.log, change)
	if change.Meeting != nil {
		s.meeting = *change.Meeting
	}
	if change.Mutes != nil {
		s.mutes = *change.Mutes
	}
	if change.Kind == protocol.ChangeLeave {
		s.addToSection(change.Record.Section, -1)
		s.members.Delete(change.Record.ID)
		delete(s.identities, change.Record.Identity)
		s.recordLeave(&change)
	} else {
		s.putMember(change.Record)
	}
}

// listExpiredChanges returns up to maxCount of the changes that header lets leave the log.
func (s *State) listExpiredChanges(header Header, maxCount int) []Change {
	count := 0
	for count < min(len(s.log), maxCount) && header.hasExpired(&s.log[count]) {
		count++
	}
	return s.log[:count]
}

// pruneLog removes the changes up to and including version.
func (s *State) pruneLog(version uint64) {
	for ; len(s.log) > 0 && s.log[0].Version <= version; s.log = s.log[1:] {
		if change := &s.log[0]; change.Kind == protocol.ChangeLeave {
			delete(s.requests, getRequestKey(&change.Record))
			if s.leaveVersions[change.Record.Identity] == change.Version {
				delete(s.leaveVersions, change.Record.Identity)
			}
		}
	}
}
