# failover: participant 7 (fault1-0.1, clean) at 7.590s: after isolate-peers of node 11.0.0.2:10000, audio resumed at 9.226s and a rejoin came at 8.635s: the clock ran for 1.025s, over the limit of 1s; participants [8] were speaking; the missing media was that of a sender who was rejoining
seed: 83002550
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.4s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.55s, over: 1s}, stay: 0s, without_fallback: 100%}
faults:
  - {at: 5.77s, action: drain, target: "sfu:busiest", count: 2, recover_after: 2.05s}
  - {at: 7.14s, action: drain, target: "sfu:busiest", count: 1, recover_after: 120ms}
  - {at: 7.59s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 2.33s}
