package recovery

import (
	"fmt"
	"testing"
)

// newEqualDisks returns memberCount disks with one log of voterCount voters. The first currentCount are current.
func newEqualDisks(memberCount, voterCount, currentCount int) (disks []Disk) {
	log := Log{Position: Position{Term: 2, Index: 9}, Identities: Identities{}}
	for id := range uint64(voterCount) {
		log.VoterIDs, log.Identities[id+1] = append(log.VoterIDs, id+1), Position{}
	}
	for index := range memberCount {
		log.Address = fmt.Sprint(index)
		disks = append(disks, Disk{Address: log.Address, Logs: []Log{log}, IsCurrent: index < currentCount})
	}
	return disks
}

func TestRollbackIsExcludedOnlyIfTheOtherMembersAreNoQuorum(t *testing.T) {
	for _, test := range []struct{ memberCount, voterCount, minCurrentCount int }{
		{1, 1, 1}, {2, 2, 1}, {3, 2, 2}, {3, 3, 2}, {3, 5, 3}, {5, 3, 4}, {5, 4, 4}, {5, 5, 3},
	} {
		for currentCount := range test.memberCount + 1 {
			plan, err := NewPlan(newEqualDisks(test.memberCount, test.voterCount, currentCount))
			if expected := currentCount >= test.minCurrentCount; err != nil || plan.ExcludesRollback != expected {
				t.Errorf("%+v with currentCount %d: ExcludesRollback %t and error %v, expected %t", test, currentCount, plan.ExcludesRollback, err, expected)
			}
		}
	}
}

func TestSurvivorContinuesOnlyFromItsLogOfTwoVoters(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(survivor, other *Disk)
		isAllowed bool
	}{
		"the other disk is intact":       {func(_, _ *Disk) {}, true},
		"the other disk is empty":        {func(_, other *Disk) { other.Logs = nil }, true},
		"the other disk is unreadable":   {func(_, other *Disk) { other.Logs, other.ReadError = nil, "damage" }, true},
		"the other disk is full":         {func(_, other *Disk) { other.WriteError = "no space" }, false},
		"the log promotes a third voter": {func(survivor, _ *Disk) { survivor.Logs[0].VoterIDs = []uint64{1, 2, 3} }, false},
		"the log is damaged":             {func(survivor, _ *Disk) { survivor.Logs[0].IsDamaged = true }, false},
		"the log has been replaced":      {func(survivor, _ *Disk) { survivor.Logs[0].Name = "other" }, false},
	} {
		disks := append(newEqualDisks(2, 2, 0), Disk{Address: "absent", WriteError: "absent"})
		test.change(&disks[1], &disks[0])
		plan, err := NewSurvivorPlan(disks, Log{Address: "1", VoterIDs: []uint64{2, 1}})
		if isAllowed := err == nil && plan.LeaderAddress == "1" && plan.IsComplete; isAllowed != test.isAllowed {
			t.Errorf("%s: plan %+v and error %v, expected isAllowed %t", name, plan, err, test.isAllowed)
		}
	}
}

// Two members of five were restarting when the other three lost their quorum, of whose disks one is left.
func TestLogsOfRemovedVotersDoNotCompleteARecovery(t *testing.T) {
	disks := newEqualDisks(3, 5, 3)
	for index := range disks {
		disks[index].Logs[0].MemberID = uint64(index + 1)
	}
	latest := &disks[2].Logs[0]
	latest.VoterIDs, latest.Position.Index = []uint64{3, 4, 5}, 20
	if plan, err := NewPlan(disks); err != nil || plan.IsComplete || plan.ExcludesRollback {
		t.Errorf("plan %+v and error %v, expected an incomplete one", plan, err)
	}
}
