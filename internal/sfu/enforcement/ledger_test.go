package enforcement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/protocol"
)

var first, second = roster.Grant{Address: "first", Epoch: 2}, roster.Grant{Address: "second", Epoch: 3}

// testRoom is a room's store and writer. Every transaction commits at once.
type testRoom struct {
	*enforcement.Ledger
	version uint64
	members map[protocol.MemberID]*roster.Record
	holders []roster.Grant
	stored  roster.Exposure
}

func (r *testRoom) GetVersion() uint64                            { return r.version }
func (r *testRoom) GetMember(id protocol.MemberID) *roster.Record { return r.members[id] }

func (r *testRoom) CountMembersUpTo(version uint64) (count int) {
	for id := range r.members {
		if uint64(id) <= version {
			count++
		}
	}
	return count
}

// newRoom returns a room with two standbys, which have acknowledged the joins of identities.
func newRoom(identities ...string) *testRoom {
	r := &testRoom{members: map[protocol.MemberID]*roster.Record{}, holders: []roster.Grant{first, second}}
	r.reload()
	for _, identity := range identities {
		r.addMember(identity)
	}
	r.acknowledgeAtHolders()
	return r
}

// reload continues from the stored state, as a later owner does.
func (r *testRoom) reload() { r.Ledger = enforcement.New(r, r.stored, r.holders) }

func (r *testRoom) commit(changes ...roster.Change) {
	for index := range changes {
		changes[index].Version = r.version + uint64(index) + 1
	}
	r.stored = r.PrepareWrite(r.holders, changes)
	for _, change := range changes {
		if r.version, r.members[change.Record.ID] = change.Version, &change.Record; change.Kind == protocol.ChangeLeave {
			delete(r.members, change.Record.ID)
		}
	}
	r.HandleCommit()
}

func (r *testRoom) addMember(identity string) protocol.MemberID {
	id := protocol.MemberID(r.version + 1)
	r.commit(roster.Change{Kind: protocol.ChangeJoin, Record: roster.Record{Member: protocol.Member{ID: id, Identity: identity}}})
	return id
}

func (r *testRoom) removeMember(id protocol.MemberID, reason protocol.LeaveReason) enforcement.Restriction {
	record := *r.members[id]
	r.commit(roster.Change{Kind: protocol.ChangeLeave, Reason: reason, Record: record})
	return enforcement.Restriction{Version: r.version, Identities: []string{record.Identity}}
}

func (r *testRoom) muteMembers(ids ...protocol.MemberID) enforcement.Restriction {
	restriction := enforcement.Restriction{MemberIDs: ids}
	for _, id := range ids {
		r.commit(roster.Change{Kind: protocol.ChangeUpdate, Record: *r.members[id]})
		restriction.Identities = append(restriction.Identities, r.members[id].Identity)
	}
	restriction.Version = r.version
	return restriction
}

func (r *testRoom) endRoom() enforcement.Restriction {
	for _, id := range slices.Sorted(maps.Keys(r.members)) {
		r.removeMember(id, protocol.LeaveRoomEnded)
	}
	return enforcement.Restriction{Version: r.version, CoversEveryone: true}
}

func (r *testRoom) dropHolder(grant roster.Grant) {
	r.holders = slices.DeleteFunc(slices.Clone(r.holders), func(other roster.Grant) bool { return other == grant })
	r.commit()
}

func (r *testRoom) acknowledgeAtHolders() {
	for _, grant := range r.holders {
		r.HandleHolderAck(grant, r.version)
	}
}

// checkPending expects restriction to be enforced if expected is empty.
func (r *testRoom) checkPending(t *testing.T, restriction enforcement.Restriction, expected ...string) {
	t.Helper()
	actual, isEnforced := r.ListPending(restriction), r.IsEnforced(restriction)
	if !slices.Equal(actual, expected) || isEnforced != (len(expected) == 0) {
		t.Fatalf("ListPending is %q and IsEnforced is %t, expected %q", actual, isEnforced, expected)
	}
}

func TestRestrictionWaitsForEveryHolderAndForNoClient(t *testing.T) {
	r := newRoom("ada", "bob", "eve")
	mute, removal := r.muteMembers(1), r.removeMember(2, protocol.LeaveRemoved)
	r.HandleHolderAck(first, r.version)
	r.HandleHolderAck(second, mute.Version)
	r.checkPending(t, mute)
	r.checkPending(t, removal, "bob")
	r.HandleHolderAck(second, r.version)
	r.checkPending(t, removal)
	if !r.TakeOutput(0).NeedsWrite {
		t.Fatal("NeedsWrite is false, although the stored leave has ended")
	}
	if r.commit(); !r.stored.IsEmpty() {
		t.Fatalf("the stored exposure is %+v, expected none", r.stored)
	}
}

func TestRecordedMemberMustAcknowledgeItsRestriction(t *testing.T) {
	r := newRoom("ada", "bob", "eve", "kim")
	r.dropHolder(first)
	later := r.addMember("later")
	mute, removal := r.muteMembers(1, 2, later), r.removeMember(3, protocol.LeaveRemoved)
	r.acknowledgeAtHolders()
	r.HandleMemberAck(1, mute.Version)
	r.HandleMemberAck(2, mute.Version-1)
	r.HandleMemberAck(2, r.version+1)
	r.checkPending(t, mute, "bob")
	r.HandleMemberAck(2, r.version)
	r.checkPending(t, mute)
	r.checkPending(t, removal, "eve")
	r.HandleLeaveAck(3)
	r.checkPending(t, removal)
}

func TestRecordCoversTheLeavesThatItsHolderHadNotAcknowledged(t *testing.T) {
	r := newRoom("ada", "bob", "eve", "kim")
	acknowledged := r.removeMember(1, protocol.LeaveRemoved)
	r.HandleHolderAck(first, r.version)
	unacknowledged, requested := r.removeMember(2, protocol.LeaveTimeout), r.removeMember(3, protocol.LeaveRequested)
	r.dropHolder(first)
	r.HandleHolderAck(first, r.version)
	r.reload()
	r.acknowledgeAtHolders()
	r.checkPending(t, acknowledged)
	r.checkPending(t, requested)
	r.checkPending(t, unacknowledged, "bob")
	r.HandleGrantEnd(first)
	r.checkPending(t, unacknowledged)
}

func TestRestrictionCoversTheReplacedMembersOfItsIdentity(t *testing.T) {
	r := newRoom("ada", "bob")
	r.dropHolder(first)
	r.removeMember(1, protocol.LeaveReplaced)
	id := r.addMember("ada")
	mute := r.muteMembers(id)
	r.acknowledgeAtHolders()
	r.HandleMemberAck(id, r.version)
	r.checkPending(t, mute, "ada")
	r.HandleLeaveAck(1)
	r.checkPending(t, mute)
}

func TestRecordEndsWhenOneMemberRemains(t *testing.T) {
	r := newRoom("ada", "bob", "eve")
	r.dropHolder(first)
	end := r.endRoom()
	r.acknowledgeAtHolders()
	r.HandleLeaveAck(2)
	r.checkPending(t, end, "ada", "eve")
	r.HandleLeaveAck(3)
	r.checkPending(t, end)
	if r.commit(); !r.stored.IsEmpty() {
		t.Fatalf("the stored exposure is %+v, expected none", r.stored)
	}
}

func TestLeavesBeyondTheStoredLimitKeepALaterOwnersRestrictionsPending(t *testing.T) {
	var identities []string
	for index := range enforcement.MaxStoredLeaves + 2 {
		identities = append(identities, fmt.Sprintf("%04d", index))
	}
	r := newRoom(identities...)
	r.dropHolder(first)
	end := r.endRoom()
	r.acknowledgeAtHolders()
	r.checkPending(t, end, identities...)
	if count := len(r.stored.Leaves); count != enforcement.MaxStoredLeaves {
		t.Fatalf("%d leaves are stored, expected %d", count, enforcement.MaxStoredLeaves)
	}
	r.reload()
	r.acknowledgeAtHolders()
	for index := range identities {
		r.HandleLeaveAck(protocol.MemberID(index + 1))
	}
	if r.IsEnforced(end) {
		t.Fatal("the end is enforced, although the owner does not know every leave")
	}
	r.HandleGrantEnd(first)
	r.checkPending(t, end)
}

func TestDismissalsFollowTheCommitAndNeverEndARecord(t *testing.T) {
	r := newRoom("ada", "bob", "eve")
	r.holders = []roster.Grant{second}
	r.PrepareWrite(r.holders, nil)
	if actual := r.TakeOutput(0).Dismissals; len(actual) > 0 {
		t.Fatalf("the dismissals before the commit are %v, expected none", actual)
	}
	r.HandleCommit()
	removal := r.removeMember(1, protocol.LeaveRemoved)
	r.acknowledgeAtHolders()
	var sendMillis []int64
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += 100 * time.Millisecond {
		if slices.Contains(r.TakeOutput(eventloop.Time(elapsed)).Dismissals, first) {
			sendMillis = append(sendMillis, elapsed.Milliseconds())
		}
	}
	if expected := []int64{0, 200, 600, 1400, 3000, 6200, 12600, 19000}; !slices.Equal(sendMillis, expected) {
		t.Fatalf("the dismissals are at %d ms, expected %d", sendMillis, expected)
	}
	r.TakeOutput(eventloop.Time(10_000 * time.Hour))
	r.checkPending(t, removal, "ada")
}

// replica is what a node serves until it ends. lateVersion is the latest that it can still receive.
type replica struct {
	grant                roster.Grant
	version, lateVersion uint64
	isDropped            bool
}

// The oracle knows every node's replica and every client's state, of which the Ledger gets only acknowledgements.
func TestEnforcedRestrictionHoldsAtEveryReplica(t *testing.T) {
	enforcedCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRoom("a", "b", "c")
		replicas := []*replica{{grant: first, version: r.version}, {grant: second, version: r.version}}
		leaveVersions, appliedVersions := map[protocol.MemberID]uint64{}, map[protocol.MemberID]uint64{}
		identities, isClosed := map[protocol.MemberID]string{1: "a", 2: "b", 3: "c"}, map[protocol.MemberID]bool{}
		var restrictions []enforcement.Restriction
		for step := range 60 {
			ids := slices.Sorted(maps.Keys(identities))
			id, index := ids[random.IntN(len(ids))], random.IntN(len(replicas))
			node, isPresent := replicas[index], r.members[id] != nil
			switch action := random.IntN(10); {
			case action == 0:
				identity := fmt.Sprint(step)
				if !isPresent {
					identity = identities[id]
				}
				identities[r.addMember(identity)] = identity
			case action == 1 && isPresent:
				restrictions = append(restrictions, r.muteMembers(id))
			case action == 2 && isPresent:
				restriction := r.removeMember(id, protocol.LeaveRemoved)
				restriction.CoversEveryone = random.IntN(2) == 0
				restrictions, leaveVersions[id] = append(restrictions, restriction), r.version
			case action == 3 && isPresent:
				appliedVersions[id] = r.version
				r.HandleMemberAck(id, r.version)
			case action == 3:
				isClosed[id] = true
				r.HandleLeaveAck(id)
			case action == 4 && !node.isDropped:
				added := &replica{grant: roster.Grant{Address: fmt.Sprint(step)}, version: r.version}
				node.isDropped, node.lateVersion, replicas = true, r.version, append(replicas, added)
				r.holders = append(slices.Clone(r.holders), added.grant)
				r.dropHolder(node.grant)
			case action == 4:
				replicas = slices.Delete(replicas, index, index+1)
				r.HandleGrantEnd(node.grant)
			case action == 5 && node.isDropped:
				node.version += random.Uint64N(node.lateVersion - node.version + 1)
			case action == 6:
				r.reload()
			case action > 6 && !node.isDropped:
				node.version += random.Uint64N(r.version - node.version + 1)
				r.HandleHolderAck(node.grant, node.version)
			}
			for _, restriction := range restrictions {
				if !r.IsEnforced(restriction) {
					continue
				}
				enforcedCount++
				for _, node := range replicas {
					served := slices.DeleteFunc(slices.Collect(maps.Keys(identities)), func(id protocol.MemberID) bool {
						return uint64(id) > node.version || isClosed[id] || leaveVersions[id] != 0 && leaveVersions[id] <= node.version
					})
					if len(served) > 1 && slices.ContainsFunc(served, func(id protocol.MemberID) bool {
						hasLeft := leaveVersions[id] != 0 && leaveVersions[id] <= restriction.Version
						return hasLeft && (restriction.CoversEveryone || slices.Contains(restriction.Identities, identities[id])) ||
							slices.Contains(restriction.MemberIDs, id) && max(node.version, appliedVersions[id]) < restriction.Version
					}) {
						t.Fatalf("seed %d, step %d: %+v is enforced, and replica %+v serves the members %d", seed, step, restriction, *node, served)
					}
				}
			}
		}
	}
	if enforcedCount < 10_000 {
		t.Fatalf("enforcedCount is %d, expected at least 10000", enforcedCount)
	}
}

func TestPackageDependsOnNoFailureDetector(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(output), "internal/cluster/roster") {
		t.Fatalf("go list printed %q with error %v, expected the dependencies", output, err)
	}
	for dependency := range strings.Lines(string(output)) {
		for _, forbidden := range []string{"liveness", "detector", "sfu/control"} {
			if strings.Contains(dependency, forbidden) {
				t.Errorf("the package depends on %s", dependency)
			}
		}
	}
}

// A header of an earlier format lists present members as leaves too, and its grants have only an address.
func TestConvertedRecordCoversItsPresentAndFormerMembers(t *testing.T) {
	r := newRoom("ada", "bob", "eve")
	removal, grant := r.removeMember(2, protocol.LeaveRemoved), roster.Grant{Address: "lost"}
	r.stored = roster.Exposure{
		Records: []roster.ExposureRecord{{Grant: grant, MaxVersion: 2}},
		Leaves:  []roster.UnacknowledgedLeave{{MemberID: 1, Identity: "ada", Version: 4}, {MemberID: 2, Identity: "bob", Version: 4}},
	}
	r.reload()
	mute := r.muteMembers(1, 3)
	r.acknowledgeAtHolders()
	r.checkPending(t, mute, "ada")
	r.HandleMemberAck(1, r.version)
	r.checkPending(t, mute)
	r.checkPending(t, removal, "bob")
	r.HandleGrantEnd(grant)
	r.checkPending(t, removal)
}
