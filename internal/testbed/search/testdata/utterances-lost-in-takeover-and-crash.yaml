# failover: participant 1 (early-0.1, clean) at 8.340s: after isolate of node 11.0.0.2:10000, audio resumed at 10.812s and a rejoin came at 10.545s: the clock ran for 1.005s, over the limit of 1s; participants [0] were speaking; the missing media was that of a sender who was rejoining
seed: 81009090
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.3s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 8.16s, over: 1s}, stay: 0s, without_fallback: 100%}
faults:
  - {at: 5.91s, action: drain, target: "sfu:busiest", count: 1, recover_after: 650ms}
  - {at: 8.34s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 2.61s}
  - {at: 8.37s, action: crash, target: "sfu:standby-of-busiest", count: 2, recover_after: 180ms}
  - {at: 9.24s, action: crash, target: "sfu:standby-of-busiest", count: 2, recover_after: 8.45s}
  - {at: 9.41s, action: kill, target: "sfu:standby-of-busiest", count: 1, recover_after: 8.55s}
  - {at: 9.77s, action: kill, target: "sfu:busiest", count: 1, recover_after: 370ms}
