# After the loss of the store and four nodes, a picture is shown 5.084 s after the rejoin, over the limit of 5 s.
seed: 8820155
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 2, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 4.56s, operation: block, member: 0}]}}
  - {name: fault0, size: 4, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 5.07s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 4.61s, recover_after: 7.66s, members: 2, keeps_gateway: false}, requests: [{at: 5.56s, operation: end, member: 1}, {at: 9.27s, operation: remove, member: 0}]}}
  - {name: outdated1, size: 4, cameras: 0, links: clean, join: {over: 7.29s}, signalling: {requests: [{at: 4.64s, operation: end, member: 0}]}}
faults:
  - {at: 4.61s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 7.66s}
  - {at: 7.29s, action: rollback, target: "store:all", count: 1, recover_after: 220ms}
  - {at: 7.29s, action: kill, target: "sfu:random", count: 4, recover_after: 220ms}
