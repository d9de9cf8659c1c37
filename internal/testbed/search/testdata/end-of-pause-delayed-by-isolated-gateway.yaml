# After a throttle, an isolated gateway delays the message that ends a tile's pause, and the rejoin is 19 ms late.
seed: 180010411
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.16s, over: 1s}, stay: 0s}
faults:
  - {at: 5.66s, action: isolate, target: "client:random", count: 2, recover_after: 4.37s}
  - {at: 6.12s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 150ms}
  - {at: 8.72s, action: kill, target: "store:random", count: 2, recover_after: 710ms}
  - {at: 9.34s, action: isolate, target: "gateway:busiest", count: 1, recover_after: 2.79s}
