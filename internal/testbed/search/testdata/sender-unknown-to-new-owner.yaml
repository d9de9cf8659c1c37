# A member that a stale standby does not know must make the list of speakers incomplete.
seed: 10138936
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 520ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 1.12s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 260ms}
  - {at: 1.19s, action: kill, target: "store:random", count: 1, recover_after: 1.57s}
  - {at: 1.21s, action: pause, target: "sfu:busiest", count: 1, recover_after: 1.28s}
  - {at: 1.7s, action: isolate-peers, target: "store:leader", count: 1, recover_after: 6.83s}
  - {at: 1.74s, action: isolate, target: "sfu:random", count: 2, recover_after: 2.18s}
