# A sender that has acknowledged the nomination stays awaited until its media arrives.
seed: 10219762
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.09s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.96s, over: 1s}, stay: 0s}
faults:
  - {at: 3.42s, action: throttle, target: "store:all", count: 1, recover_after: 330ms}
  - {at: 3.51s, action: throttle, target: "zone:random", count: 1, recover_after: 340ms}
  - {at: 8.18s, action: throttle, target: "gateway:busiest", count: 1, recover_after: 3.2s}
  - {at: 8.21s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.77s}
  - {at: 8.88s, action: rebind, target: "client:random", count: 2, recover_after: 2.16s}
