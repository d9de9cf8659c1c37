# The beacon does not cover a tile whose subscription has not reached the node.
seed: 218286
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 780ms, action: kill, target: "gateway:random", count: 1, recover_after: 2.57s}
  - {at: 1.11s, action: throttle, target: "gateway:busiest", count: 1, recover_after: 320ms}
  - {at: 1.43s, action: kill, target: "gateway:random", count: 1, recover_after: 3.08s}
  - {at: 2.93s, action: clock-step, offset: 90s, target: "sfu:random", count: 1, recover_after: 60ms}
