# A member gets a gap for a message of which the checker finds a surviving copy. Not traced.
seed: 400300616
duration: 33s
cluster: {regions: {us: 3, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, node_cores: 0.05}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 11.87s, operation: remove, member: 1}]}}
  - {name: fault0, size: 4, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 480ms, over: 1s}, stay: 0s, without_fallback: 50%, spanning: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 11.94s, recover_after: 2.81s, members: 2, keeps_gateway: false}, requests: [{at: 3.52s, operation: remove, member: 1}, {at: 8.28s, operation: remove, member: 1}, {at: 550ms, operation: remove, member: 1}]}}
faults:
  - {at: 2.9s, action: crash, target: "sfu:busiest", count: 1, recover_after: 710ms}
  - {at: 3.85s, action: partition, target: "sfu:busiest", count: 2, recover_after: 2.54s}
  - {at: 5.06s, action: rollback, target: "store:all", count: 1, recover_after: 590ms}
  - {at: 5.08s, action: crash, target: "region:eu", recover_after: 4.61s}
