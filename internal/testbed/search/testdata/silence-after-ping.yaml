# A silence must start the wait for audio even if a ping was sent during it.
seed: 10035349
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.56s, over: 1s}, stay: 0s}
faults:
  - {at: 1.61s, action: kill, target: "gateway:busiest", count: 1, recover_after: 5.18s}
  - {at: 2.17s, action: rebind, target: "client:random", count: 1, recover_after: 6.18s}
  - {at: 3.71s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 6.12s}
  - {at: 4.47s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 3.38s}
