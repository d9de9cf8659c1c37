seed: 5002248
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.21s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.54s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.51s, action: drain, target: "sfu:busiest", count: 1, recover_after: 620ms}
  - {at: 3.63s, action: isolate-clients-outbound, target: "sfu:busiest", count: 2, recover_after: 230ms}
  - {at: 3.98s, action: isolate, target: "client:random", count: 1, recover_after: 6.43s}
