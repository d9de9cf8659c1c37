# failover: participant 0 (early-0.0, lossy) at 4.580s: after crash of node 11.0.0.2:10000, audio resumed at 7.025s and a rejoin came at 5.742s: the clock ran for 1.162s, over the limit of 1s; participants [1] were speaking
seed: 92155296
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.92s, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.72s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.92s, action: crash, target: "sfu:busiest", count: 1, recover_after: 8.29s}
  - {at: 4.58s, action: crash, target: "sfu:busiest", count: 1, recover_after: 2.01s}
  - {at: 5.11s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.86s}
