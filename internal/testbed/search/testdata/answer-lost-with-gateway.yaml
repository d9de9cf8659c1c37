# A client's answer was lost with its gateway, and it stayed on an owner that had been replaced.
seed: 9222929
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 780ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.75s, over: 1s}, stay: 0s}
faults:
  - {at: 3.33s, action: isolate, target: "gateway:busiest", count: 1, recover_after: 8.2s}
  - {at: 4.24s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 2.65s}
