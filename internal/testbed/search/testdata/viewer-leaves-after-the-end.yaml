# A viewer asks to leave after the end of its room, and no other client or read has its leave.
seed: 2217
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, audience: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [3s, 15s], requests: [{at: 6.64s, operation: promote, member: 2}, ]}}
  - {name: fault0, size: 5, audience: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.84s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 7.98s, operation: promote, member: 3}, {at: 6.73s, operation: promote, member: 4}, {at: 6.73s, operation: demote, member: 4}, {at: 7.26s, operation: end, member: 1}]}}
  - {name: fault1, size: 7, audience: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.86s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [1s, 4s], requests: [{at: 5.79s, operation: promote, member: 4}, {at: 5.88s, operation: demote, member: 4}, {at: 6.79s, operation: promote, member: 5}, {at: 6.79s, operation: end, member: 0}, {at: 6.18s, operation: end, member: 0}]}}
faults:
  - {at: 8.87s, action: wipe, target: "store:all", count: 1, recover_after: 1.08s}
  - {at: 8.87s, action: crash, target: "sfu:random", count: 4, recover_after: 1.08s}
