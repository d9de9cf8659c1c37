seed: 9231962
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0, zone_rtt: 250ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.4s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 7.95s, over: 1s}, stay: 0s}
faults:
  - {at: 4.13s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 4s}
  - {at: 8.39s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.38s}
  - {at: 9.12s, action: isolate-clients-outbound, target: "gateway:random", count: 1, recover_after: 2.07s}
  - {at: 11.58s, action: partition, target: "zone:random", count: 1, recover_after: 5.24s}
