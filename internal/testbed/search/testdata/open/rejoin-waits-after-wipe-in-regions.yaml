# The store is wiped and four nodes of three regions crash, and a rejoin takes over 6 s.
seed: 149
duration: 33s
cluster: {regions: {us: 3, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0%, section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 7.34s, recover_after: 4.14s, members: 2, keeps_gateway: false}, requests: [{at: 8.77s, operation: mute, member: 0}]}}
  - {name: fault0, size: 6, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 1.93s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 7.3s, operation: remove, member: 0}]}}
faults:
  - {at: 7.9s, action: wipe, target: "store:all", count: 1, recover_after: 320ms}
  - {at: 7.9s, action: crash, target: "sfu:random", count: 4, recover_after: 320ms}
