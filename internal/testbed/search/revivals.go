package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// drawRevival gives one schedule in four a loss of the store that an outdated copy survives. A holder is away while
// members are removed or their room ends, later members reuse its name, and other nodes then end with the store.
// It keeps fewer of the other faults, since most of them would excuse a revival.
func (s *Schedule) drawRevival(random *rand.Rand) {
	if random.IntN(4) > 0 {
		return
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(string) bool { return random.IntN(4) > 0 })
	addFault := func(at time.Duration, action scenario.Action, target scenario.Target, count int, endTime time.Duration) {
		s.Faults = append(s.Faults, fmt.Sprintf("{at: %s, action: %s, target: %q, count: %d, recover_after: %s}",
			at, action, target, count, endTime-at))
	}
	absenceTime := 3*time.Second + drawDuration(random, time.Second)
	requestTime := absenceTime + drawDuration(random, 2*time.Second)
	lossTime := requestTime + 2*time.Second + drawDuration(random, 4*time.Second)
	returnTime := lossTime + 100*time.Millisecond + drawDuration(random, time.Second)
	addFault(absenceTime, drawOne(random, scenario.ActionPause, scenario.ActionIsolate),
		drawOne(random, scenario.TargetBusiestSFU, scenario.TargetBusiestSFU, scenario.TargetStandbyOfBusiest), 1, returnTime)
	addFault(lossTime, drawOne(random, scenario.ActionWipe, scenario.ActionRollback), scenario.TargetAllStores, 1, returnTime)
	addFault(lossTime, drawOne(random, scenario.ActionKill, scenario.ActionCrash), scenario.TargetRandomSFU,
		drawOne(random, 1, 2, 4, 4), returnTime)
	for index := range 2 {
		s.Rooms = append(s.Rooms, fmt.Sprintf(
			"{name: outdated%d, size: 4, cameras: 0, links: clean, join: {over: %s}, "+
				"signalling: {requests: [{at: %s, operation: %s, member: 0}]}}",
			index, drawOne(random, time.Second, time.Second, lossTime), requestTime,
			drawOne(random, scenario.OperationRemove, scenario.OperationEnd)))
	}
}
