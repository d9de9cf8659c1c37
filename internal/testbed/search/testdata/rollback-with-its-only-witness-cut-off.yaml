# Every process beside a rolled-back store has restarted, and the owner is cut off. An end was answered 404.
seed: 1150
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, cutoff: {at: 8.04s, recover_after: 7.74s, members: 6, keeps_gateway: true}, requests: [{at: 8.45s, operation: end, member: 0}]}}
faults:
  - {at: 5.98s, action: drain, target: "gateway:busiest", count: 1, recover_after: 1.59s}
  - {at: 6.81s, action: crash, target: "sfu:random", count: 1, recover_after: 2.27s}
  - {at: 7.36s, action: kill, target: "gateway:random", count: 1, recover_after: 720ms}
  - {at: 8.12s, action: rollback, target: "store:all", count: 1, recover_after: 290ms}
  - {at: 8.04s, action: partition, target: "zone:random", count: 2, recover_after: 7.74s}
