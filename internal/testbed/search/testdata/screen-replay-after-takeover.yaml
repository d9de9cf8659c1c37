# After a takeover and a pause, a screen tile shows the node's replay of its cache, which starts 3 s earlier.
seed: 3030
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: []}}
  - {name: fault0, size: 6, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.06s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 8.56s, recover_after: 7.57s, members: 2, keeps_gateway: false}, requests: [{at: 8.57s, operation: end, member: 0}, {at: 6.58s, operation: mute, member: 1}]}}
  - {name: fault1, size: 2, cameras: 2, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 5.79s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 8.56s, recover_after: 7.57s, members: 2, keeps_gateway: false}, requests: [{at: 8.91s, operation: end, member: 1}, {at: 8.47s, operation: mute, member: 0}, {at: 8.23s, operation: remove, member: 0}]}}
faults:
  - {at: 5.44s, action: throttle, target: "zone:random", count: 1, recover_after: 3.54s}
  - {at: 6.27s, action: partition, target: "zone:random", count: 1, recover_after: 3.34s}
