# A tile that was already paused is expected while its sender may be rejoining.
seed: 10143539
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.61s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.34s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.27s, action: crash, target: "sfu:busiest", count: 1, recover_after: 340ms}
  - {at: 3.97s, action: isolate, target: "client:random", count: 1, recover_after: 590ms}
  - {at: 4.61s, action: crash, target: "sfu:standby-of-busiest", count: 2, recover_after: 730ms}
  - {at: 5.11s, action: isolate, target: "zone:random", count: 1, recover_after: 1.63s}
  - {at: 5.15s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 690ms}
