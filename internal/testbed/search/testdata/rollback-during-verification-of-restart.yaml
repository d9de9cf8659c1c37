# Every disk is rolled back while a restart of the whole cluster is being verified.
seed: 201000210
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 3.26s, operation: remove, member: 0}]}}
faults:
  - {at: 1.48s, action: crash, target: "zone:random", count: 1, recover_after: 1.86s}
  - {at: 3.96s, action: pause, target: "sfu:standby-of-busiest", count: 1, recover_after: 4.02s}
  - {at: 7.13s, action: rollback, target: "store:all", count: 1, recover_after: 850ms}
