# Faults overlap, and the notice or the media comes late.
seed: 11088224
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 340ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 490ms, over: 1s}, stay: 0s}
faults:
  - {at: 470ms, action: drain, target: "store:leader", count: 1, recover_after: 7.84s}
  - {at: 500ms, action: isolate, target: "sfu:random", count: 1, recover_after: 5.02s}
  - {at: 560ms, action: pause, target: "sfu:busiest", count: 2, recover_after: 300ms}
  - {at: 3.7s, action: isolate-inbound, target: "store:all", count: 2, recover_after: 4.51s}
  - {at: 3.81s, action: crash, target: "sfu:random", count: 1, recover_after: 1.96s}
  - {at: 5.57s, action: isolate, target: "zone:random", count: 2, recover_after: 1.55s}
