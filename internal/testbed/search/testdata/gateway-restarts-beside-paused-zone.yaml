seed: 31011254
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 490ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 990ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.09s, action: pause, target: "zone:random", count: 1, recover_after: 10s}
  - {at: 3.11s, action: drain, target: "gateway:busiest", count: 1, recover_after: 1.12s}
