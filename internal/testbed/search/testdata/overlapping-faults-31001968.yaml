# Two nodes are throttled at once, and the notice comes late.
seed: 31001968
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 480ms, over: 1s}, stay: 0s}
faults:
  - {at: 80ms, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.98s}
  - {at: 550ms, action: throttle, target: "sfu:busiest", count: 2, recover_after: 3.89s}
  - {at: 3.86s, action: throttle, target: "zone:random", count: 1, recover_after: 7.45s}
