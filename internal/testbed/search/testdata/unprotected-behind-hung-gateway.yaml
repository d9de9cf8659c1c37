# A client that may be unprotected must expect audio when its gateway misses a heartbeat.
seed: 11028208
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
faults:
  - {at: 860ms, action: isolate-peers, target: "zone:random", count: 1, recover_after: 730ms}
  - {at: 2.25s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 1.07s}
  - {at: 2.29s, action: pause, target: "gateway:busiest", count: 1, recover_after: 4.36s}
