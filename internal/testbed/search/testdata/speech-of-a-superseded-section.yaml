# failover: participant 0 (early-0.0, clean) at 8.350s: after partition of node 11.0.0.2:10000, audio resumed at 10.652s and a rejoin came at 9.447s: the clock ran for 1.097s, over the limit of 1s; participants [1 2] were speaking
seed: 10082
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0, section_size: 2, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: []}}
  - {name: fault0, size: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.38s, over: 1s}, stay: 0s, without_fallback: 50%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 9.36s, recover_after: 5.37s, members: 6, keeps_gateway: false}, requests: [{at: 4.04s, operation: mute, member: 1}, {at: 4.33s, operation: end, member: 1}, {at: 8.45s, operation: remove, member: 1}]}}
faults:
  - {at: 2.8s, action: throttle, target: "store:all", count: 1, recover_after: 6.12s}
  - {at: 2.82s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 700ms}
  - {at: 8.35s, action: partition, target: "sfu:standby-of-busiest", count: 2, recover_after: 6.38s}
