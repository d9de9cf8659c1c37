package sim

import "testing"

// The pause begins just after the takeover, and the previous owner goes on forwarding.
func TestNewOwnerForwardsNoKeyframeThatWaitedThroughItsPause(t *testing.T) {
	t.Parallel()
	runHealthyScenario(t, `
seed: 30076507
duration: 16s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0, zone_rtt: 20ms}
links:
  clean: {rtt: [20ms, 80ms],
    down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2,
    down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 3, speaker_turn: [2s, 6s],
    links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s],
    links: {clean: 3, lossy: 1}, join: {start: 1.22s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s],
    links: {clean: 3, lossy: 1}, join: {start: 2.04s, over: 1s}, stay: 0s}
faults:
  - {at: 1.41s, action: isolate, target: "client:random", count: 1, recover_after: 2.55s}
  - {at: 2.04s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 8.97s}
  - {at: 2.26s, action: rebind, target: "client:random", count: 1, recover_after: 620ms}
  - {at: 2.31s, action: pause, target: "sfu:busiest", count: 1, recover_after: 3.74s}
`)
}
