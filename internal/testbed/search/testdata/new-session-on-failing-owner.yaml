# A report of a failing owner must void a silence that it has just confirmed to a new session.
seed: 10240049
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 910ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.35s, over: 1s}, stay: 0s}
faults:
  - {at: 1.31s, action: pause, target: "gateway:busiest", count: 1, recover_after: 1.95s}
  - {at: 2.19s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.98s}
  - {at: 2.42s, action: throttle, target: "sfu:busiest", count: 2, recover_after: 6.7s}
  - {at: 6.46s, action: isolate, target: "zone:random", count: 1, recover_after: 430ms}
  - {at: 7.06s, action: crash, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.56s}
