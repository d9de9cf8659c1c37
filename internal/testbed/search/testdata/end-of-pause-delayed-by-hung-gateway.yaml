# After a drain, a hung gateway delays the message that ends a tile's pause, and the rejoin is 0.96 s late.
seed: 180005164
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 600ms, over: 1s}, stay: 0s}
faults:
  - {at: 1.05s, action: crash, target: "gateway:busiest", count: 2, recover_after: 1.75s}
  - {at: 1.11s, action: kill, target: "store:leader", count: 1, recover_after: 540ms}
  - {at: 1.39s, action: drain, target: "sfu:busiest", count: 1, recover_after: 2.33s}
  - {at: 3.59s, action: crash, target: "sfu:busiest", count: 1, recover_after: 2.92s}
  - {at: 6.23s, action: pause, target: "gateway:random", count: 1, recover_after: 2.53s}
