# A sender's echo arrives after its next resume, and the message is then lost with the store and its holders.
seed: 201021203
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 0, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 5.56s, operation: end, member: 0}]}}
  - {name: fault0, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.53s, over: 1s}, stay: 0s, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [1s, 4s], cutoff: {at: 6.34s, recover_after: 3.39s, members: 2, keeps_gateway: false}, requests: [{at: 9.39s, operation: mute, member: 1}]}}
  - {name: fault1, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.27s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [3s, 15s], cutoff: {at: 6.34s, recover_after: 3.39s, members: 2, keeps_gateway: false}, requests: [{at: 6.01s, operation: block, member: 0}]}}
  - {name: outdated0, size: 4, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 5.3s, operation: remove, member: 0}]}}
  - {name: outdated1, size: 4, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 5.3s, operation: end, member: 0}]}}
faults:
  - {at: 5.6s, action: partition, target: "sfu:standby-of-busiest", count: 1, recover_after: 4.13s}
  - {at: 3.46s, action: isolate, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.29s}
  - {at: 7.74s, action: wipe, target: "store:all", count: 1, recover_after: 1.01s}
  - {at: 7.74s, action: kill, target: "sfu:random", count: 4, recover_after: 1.01s}
