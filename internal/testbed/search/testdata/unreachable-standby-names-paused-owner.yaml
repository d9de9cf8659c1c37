# A standby that reached no client named the paused owner in every lookup.
seed: 50455718
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.54s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.12s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.67s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.81s}
  - {at: 4.70s, action: isolate, target: "gateway:busiest", count: 1, recover_after: 580ms}
  - {at: 5.43s, action: partition, target: "zone:random", count: 1, recover_after: 1.64s}
  - {at: 5.77s, action: isolate-clients, target: "sfu:busiest", count: 1, recover_after: 6.18s}
  - {at: 7.47s, action: pause, target: "sfu:busiest", count: 1, recover_after: 7.22s}
