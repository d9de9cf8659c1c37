# failover: participant 2 (fault0-0.0, clean) at 10.150s: after partition of node 11.0.0.1:10000, whose last packet came at 13.642s, audio resumed at 15.201s and a rejoin came at 15.061s: the clock ran for 1.411s, over the limit of 1s; participants [3 4] were speaking; the missing media was that of a sender who was rejoining
seed: 18
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 1.99s, operation: remove, member: 0}, {at: 10.14s, operation: end, member: 0}, {at: 10.14s, operation: block, member: 0}]}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [4494ms, 4791ms], links: {clean: 3, lossy: 1}, join: {start: 1.25s, over: 1s}, stay: 0s, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 10.15s, recover_after: 3.50s, members: 2, keeps_gateway: false}, requests: []}}
faults:
  - {at: 2.07s, action: isolate-peers, target: "gateway:busiest", count: 1, recover_after: 370ms}
  - {at: 10.15s, action: partition, target: "zone:random", count: 1, recover_after: 3.50s}
