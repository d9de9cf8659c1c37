# The store rolls back and four nodes of three regions restart, and a rejoin takes over 6 s.
seed: 62
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, section_size: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: fault0, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.04s, over: 1s}, stay: 0s, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, requests: []}}
  - {name: fault1, size: 4, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.42s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 8.45s, operation: block, member: 0}, {at: 9.95s, operation: remove, member: 0}, {at: 4.99s, operation: remove, member: 1}]}}
faults:
  - {at: 4.92s, action: rollback, target: "store:all", count: 1, recover_after: 2.49s}
  - {at: 3.4s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.74s}
  - {at: 6.02s, action: kill, target: "sfu:random", count: 4, recover_after: 120ms}
