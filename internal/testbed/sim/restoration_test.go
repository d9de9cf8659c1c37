package sim

import "testing"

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
		"two nodes restart, and the third is paused when the store returns": `
duration: 26s
faults:
  - {at: 10s, action: wipe, target: "store:all", recover_after: 2s}
  - {at: 11s, action: kill, target: "sfu:busiest", count: 2, recover_after: 700ms}
  - {at: 13s, action: pause, target: "sfu:busiest", recover_after: 6s}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, violations := range runScenario(t, rooms+schedule, Options{}).Check().Listed {
				for _, violation := range violations {
					t.Error(violation.String())
				}
			}
		})
	}
}
