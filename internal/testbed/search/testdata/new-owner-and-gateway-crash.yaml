# The new owner crashed while the offer of its standby was held in a dead gateway.
seed: 1000391
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 3.21s, action: crash, target: "sfu:busiest", count: 1, recover_after: 1.27s}
  - {at: 3.63s, action: crash, target: "gateway:random", count: 1, recover_after: 1.18s}
  - {at: 4.18s, action: crash, target: "sfu:busiest", count: 1, recover_after: 1.38s}
