# Faults overlap, and the notice or the media comes late.
seed: 14026638
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.98s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 8.87s, over: 1s}, stay: 0s}
faults:
  - {at: 5.02s, action: rebind, target: "client:random", count: 1, recover_after: 310ms}
  - {at: 9.44s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.76s}
  - {at: 9.75s, action: drain, target: "gateway:busiest", count: 1, recover_after: 790ms}
  - {at: 11.29s, action: throttle, target: "sfu:random", count: 1, recover_after: 410ms}
  - {at: 11.59s, action: rebind, target: "client:random", count: 1, recover_after: 6.78s}
  - {at: 12s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 50ms}
