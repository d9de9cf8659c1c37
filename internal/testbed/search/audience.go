package search

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

var sizePattern = regexp.MustCompile(`\bsize: (\d+)`)

// drawAudience adds an audience to each room. Around the start of a fault, it promotes some of those members, and
// then demotes or removes some.
func (s *Schedule) drawAudience(random *rand.Rand, faultTimes []time.Duration) {
	for index, room := range s.Rooms {
		match := sizePattern.FindStringSubmatch(room)
		listedCount, _ := strconv.Atoi(match[1])
		audienceCount := drawOne(random, 1, 2, 3)
		room = strings.Replace(room, match[0], fmt.Sprintf("size: %d, audience: %d", listedCount+audienceCount, audienceCount), 1)
		var requests strings.Builder
		for position := range audienceCount {
			at := drawOne(random, faultTimes...)
			for _, operation := range drawOne(random, nil, []scenario.Operation{scenario.OperationRemove},
				[]scenario.Operation{scenario.OperationPromote},
				[]scenario.Operation{scenario.OperationPromote, scenario.OperationDemote},
				[]scenario.Operation{scenario.OperationPromote, scenario.OperationDemote, scenario.OperationRemove}) {
				at += drawDuration(random, drawOne(random, 200*time.Millisecond, time.Second, 3*time.Second))
				fmt.Fprintf(&requests, "{at: %s, operation: %s, member: %d}, ", max(0, at-100*time.Millisecond), operation, listedCount+position)
			}
		}
		const requestsKey = "requests: ["
		if !strings.Contains(room, requestsKey) {
			room = addKey(room, "signalling", "{"+requestsKey+"]}")
		}
		s.Rooms[index] = strings.Replace(room, requestsKey, requestsKey+requests.String(), 1)
	}
}
