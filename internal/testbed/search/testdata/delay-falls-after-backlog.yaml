# The checker must not date later frames by the delay of a backlog.
seed: 11034359
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 100ms, over: 1s}, stay: 0s}
faults:
  - {at: 910ms, action: isolate, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.25s}
  - {at: 970ms, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 420ms}
  - {at: 1.36s, action: pause, target: "zone:random", count: 2, recover_after: 2.33s}
