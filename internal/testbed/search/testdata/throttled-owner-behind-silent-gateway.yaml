# A gateway that misses a heartbeat must start the wait for video.
seed: 10007351
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.28s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.16s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.86s, action: crash, target: "gateway:random", count: 1, recover_after: 8.08s}
  - {at: 5.88s, action: crash, target: "gateway:busiest", count: 1, recover_after: 560ms}
  - {at: 5.93s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 8.64s}
