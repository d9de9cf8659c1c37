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
