# A new session took a sender that had followed a partitioned standby for a newcomer.
seed: 50111862
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.61s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.54s, action: partition, target: "sfu:standby-of-busiest", count: 2, recover_after: 7.98s}
  - {at: 5.18s, action: drain, target: "gateway:busiest", count: 1, recover_after: 2.12s}
  - {at: 10.25s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 50ms}
