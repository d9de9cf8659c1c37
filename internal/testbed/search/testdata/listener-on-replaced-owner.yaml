# A listener stays on a replaced owner, which confirms a silence for 2 s after its successor has crashed.
seed: 70017938
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.33s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.04s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.2s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 620ms}
  - {at: 5.24s, action: crash, target: "gateway:busiest", count: 1, recover_after: 680ms}
  - {at: 5.34s, action: rebind, target: "client:random", count: 1, recover_after: 700ms}
  - {at: 5.57s, action: crash, target: "sfu:busiest", count: 1, recover_after: 2.73s}
