# The owner crashed while it replaced its standbys' reports, and the incomplete room ended.
seed: 75
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [3s, 15s], requests: [{at: 17.07s, operation: remove, member: 1}]}}
  - {name: fault1, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.46s, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: []}}
faults:
  - {at: 5.79s, action: isolate, target: "client:random", count: 2, recover_after: 1.06s}
  - {at: 6.64s, action: isolate-clients, target: "gateway:busiest", count: 1, recover_after: 3.43s}
  - {at: 8.38s, action: rollback, target: "store:all", count: 1, recover_after: 600ms}
  - {at: 12s, action: crash, target: "sfu:busiest", count: 1, recover_after: 20ms}
