# The whole cluster fails just after it has answered a rejoin.
seed: 7040364
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.17s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.01s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.91s, action: crash, target: "sfu:busiest", count: 1, recover_after: 3.4s}
  - {at: 6.69s, action: isolate-clients, target: "sfu:busiest", count: 1, recover_after: 7.57s}
  - {at: 7.5s, action: isolate-inbound, target: "zone:random", count: 2, recover_after: 1.54s}
