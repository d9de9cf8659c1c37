package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// drawRegions replaces the cluster by one of three regions, and spreads the members over them.
// Two thirds of the schedules also have a fault of a whole region, near one of faultTimes.
func (s *Schedule) drawRegions(random *rand.Rand, faultTimes []time.Duration) {
	s.Cluster = fmt.Sprintf("{regions: {us: %d, eu: 2, in: %d}, zones: 2, region_rtt: %s, region_loss: %s}",
		drawOne(random, 2, 3), drawOne(random, 1, 2),
		drawOne(random, "{us-eu: 90ms, eu-in: 140ms, us-in: 200ms}", "{us-eu: 20ms, eu-in: 60ms, us-in: 70ms}"),
		drawOne(random, "0%", "0.2%"))
	for index, room := range s.Rooms {
		s.Rooms[index] = addKey(room, "spanning", drawOne(random, "0%", "100%"))
	}
	if random.IntN(3) > 0 {
		action := drawOne(random, scenario.ActionKill, scenario.ActionCrash, scenario.ActionPause, scenario.ActionIsolate,
			scenario.ActionIsolatePeers, scenario.ActionDrain)
		s.Faults = append(s.Faults, fmt.Sprintf(`{at: %s, action: %s, target: "region:%s", recover_after: %s}`,
			min(activeTime, drawOne(random, faultTimes...)+drawDuration(random, 3*time.Second)), action,
			drawOne(random, "us", "eu", "in"), time.Second+drawDuration(random, maxFaultLength-time.Second)))
	}
}
