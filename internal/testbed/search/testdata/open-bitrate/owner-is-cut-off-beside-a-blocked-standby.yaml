# bitrate: participant 0 (early-0.0, varying) at 12.500s: all nodes together sent 350 kbps, over 110% of the highest estimate of 299 kbps
seed: 400260075
duration: 33s
cluster: {regions: {us: 3, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0%, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, spanning: 0%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 8.24s, operation: block, member: 0}]}}
  - {name: fault0, size: 3, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.89s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 5.56s, operation: end, member: 0}, {at: 7.48s, operation: end, member: 1}, {at: 6.37s, operation: remove, member: 0}]}}
faults:
  - {at: 3.52s, action: isolate, target: "sfu:busiest", count: 2, recover_after: 690ms}
  - {at: 5.54s, action: isolate-clients-outbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 3.81s}
  - {at: 5.99s, action: partition, target: "sfu:busiest", count: 2, recover_after: 8.45s}
