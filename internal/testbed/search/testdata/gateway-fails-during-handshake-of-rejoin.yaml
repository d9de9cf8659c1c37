# failover: participant 2 (early-0.2, clean) at 6.110s: after isolate-peers of node 11.0.0.1:10000, video resumed at 9.163s and a rejoin came at never: the clock ran for 3.053s, over the limit of 3s; at 8.033s, 1 of 1 tiles were owed, and missing were: camera of 0 (paused true, resumed at 9.163s); the missing media was that of a sender who was rejoining
seed: 33005552
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 120ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.59s, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%}
faults:
  - {at: 700ms, action: kill, target: "sfu:busiest", count: 2, recover_after: 590ms}
  - {at: 4.6s, action: drain, target: "sfu:busiest", count: 1, recover_after: 8.28s}
  - {at: 5.24s, action: pause, target: "sfu:busiest", count: 1, recover_after: 3.42s}
  - {at: 6.11s, action: isolate-peers, target: "zone:random", count: 2, recover_after: 800ms}
