# After a rollback of every disk that no process witnesses, a room that is created again repeats message indexes.
seed: 760297
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 7.77s, recover_after: 8.78s, members: 6, keeps_gateway: true}, requests: []}}
faults:
  - {at: 760ms, action: rollback, target: "store:all", count: 2, recover_after: 2.51s}
  - {at: 1.48s, action: crash, target: "zone:random", count: 2, recover_after: 5.1s}
