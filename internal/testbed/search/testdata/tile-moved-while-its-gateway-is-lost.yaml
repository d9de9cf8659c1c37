# failover: participant 4 (early-0.4, clean) at 6.140s: after crash of node 11.0.0.3:10000, video resumed at 9.412s and a rejoin came at never: the clock ran for 3.272s, over the limit of 3s; at 7.423s, 3 of 4 tiles were owed, and missing were: camera of 1 (paused false, resumed at 9.412s)
seed: 8820238
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: []}}
  - {name: fault0, size: 6, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 1.78s, operation: mute, member: 0}]}}
faults:
  - {at: 690ms, action: isolate-inbound, target: "store:all", count: 1, recover_after: 100ms}
  - {at: 1.42s, action: partition, target: "sfu:busiest", count: 1, recover_after: 480ms}
  - {at: 1.43s, action: partition, target: "store:all", count: 1, recover_after: 280ms}
  - {at: 6.14s, action: crash, target: "zone:random", count: 1, recover_after: 2.16s}
