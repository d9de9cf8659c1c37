# failover: participant 2 (early-0.2, clean) at 3.490s: after isolate of node 11.0.0.1:10000, audio resumed at 5.431s and a rejoin came at 5.311s: the clock ran for 1.010s, over the limit of 1s; participants [0 1] were speaking
seed: 83000075
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.64s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 580ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.49s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 520ms}
  - {at: 3.52s, action: isolate-peers, target: "store:random", count: 1, recover_after: 3.12s}
  - {at: 4.46s, action: kill, target: "sfu:busiest", count: 2, recover_after: 70ms}
