# The other member moved to a standby whose offer had not reached this client, which had no gateway.
seed: 9115519
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
faults:
  - {at: 240ms, action: isolate-peers, target: "gateway:random", count: 1, recover_after: 7.16s}
  - {at: 880ms, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 3.35s}
  - {at: 1.38s, action: isolate-inbound, target: "gateway:random", count: 1, recover_after: 5.87s}
