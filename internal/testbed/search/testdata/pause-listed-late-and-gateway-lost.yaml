# failover: participant 2 (early-0.2, clean) at 4.600s: after isolate-inbound of node 11.0.0.0:10000, video resumed at 7.685s and a rejoin came at never: the clock ran for 3.085s, over the limit of 3s; at 5.407s, 1 of 1 tiles were owed, and missing were: camera of 0 (paused true, resumed at 7.685s)
seed: 33006390
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.89s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.6s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 750ms}
  - {at: 5.42s, action: isolate-peers, target: "sfu:random", count: 1, recover_after: 640ms}
