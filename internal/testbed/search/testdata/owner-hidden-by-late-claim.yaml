# An owner that no claimant notifies must still learn that it was replaced.
seed: 4180
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 500ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 850ms, action: isolate, target: "store:leader", count: 1, recover_after: 110ms}
  - {at: 1.6s, action: isolate, target: "sfu:standby-of-busiest", count: 1, recover_after: 540ms}
  - {at: 5.53s, action: isolate, target: "sfu:busiest", count: 2, recover_after: 690ms}
  - {at: 5.95s, action: crash, target: "store:leader", count: 1, recover_after: 190ms}
  - {at: 6.31s, action: isolate, target: "sfu:random", count: 1, recover_after: 230ms}
