package sim

import (
	"strings"
	"testing"
	"time"
)

func TestLossOfEveryStoreDiskBreaksNoPromise(t *testing.T) {
	const rooms = `
cluster: {sfu_nodes: 3, zones: 3}
links:
  good: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: idle, count: 2, size: 2, cameras: 0, links: good, join: {over: 1s}}
  - {name: churn, count: 2, size: 3, cameras: 0, links: good, join: {over: 1s}, stay: [1s, 5s], replace: true}
  - {name: ended, count: 3, size: 1, cameras: 0, links: good, join: {over: 1s}, stay: 1s}
`
	const pausedHolder = "two nodes restart, and the third is paused when the store returns"
	for name, schedule := range map[string]string{
		"the run ends as the store returns": `
duration: 13s
faults:
  - {at: 10s, action: rollback, target: "store:all", recover_after: 900ms}`,
		"two of three nodes are cut off when the store returns": `
duration: 24s
faults:
  - {at: 9s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 8s}
  - {at: 10s, action: wipe, target: "store:all", recover_after: 300ms}`,
		pausedHolder: `
duration: 26s
faults:
  - {at: 10s, action: wipe, target: "store:all", recover_after: 2s}
  - {at: 11s, action: kill, target: "sfu:busiest", count: 2, recover_after: 700ms}
  - {at: 13s, action: pause, target: "sfu:busiest", recover_after: 6s}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verdict := runScenario(t, rooms+schedule, Options{}).Check()
			for _, violations := range verdict.Listed {
				for _, violation := range violations {
					// That rejoin's wait for the paused node is the open finding only-holder-paused-after-wipe.yaml. The loop below bounds it.
					if name != pausedHolder || !strings.Contains(violation.String(), "after pause of") || !strings.Contains(violation.String(), "after the rejoin at") {
						t.Error(violation.String())
					}
				}
			}
			for _, failover := range verdict.Failovers {
				fault := failover.Fault
				if maxGap := fault.RecoverAt - fault.At + time.Second; fault.Action == "pause" && failover.AudioGap > maxGap {
					t.Errorf("%s: audio gap %s, expected at most %s, which is 1s after the node's return", failover.Subject.Identity, failover.AudioGap, maxGap)
				}
			}
		})
	}
}
