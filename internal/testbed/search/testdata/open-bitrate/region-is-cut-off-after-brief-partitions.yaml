# bitrate: participant 4 (early-0.4, clean) at 5.250s: all nodes together sent 649 kbps, over 110% of the highest estimate of 561 kbps
seed: 400270021
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 20ms, eu-in: 60ms, us-in: 70ms}, region_loss: 0%}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 8, audience: 2, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 1.37s, operation: remove, member: 6}, {at: 3.17s, operation: remove, member: 7}, {at: 12.43s, operation: block, member: 1}, {at: 15.52s, operation: end, member: 1}]}}
  - {name: fault0, size: 9, audience: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 1.34s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 0%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 5.3s, operation: promote, member: 6}, {at: 5.3s, operation: demote, member: 6}, {at: 5.39s, operation: remove, member: 6}, {at: 1.58s, operation: remove, member: 7}, {at: 1.83s, operation: promote, member: 8}, {at: 3.27s, operation: mute, member: 0}]}}
faults:
  - {at: 2.95s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 490ms}
  - {at: 3.03s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 220ms}
  - {at: 3.03s, action: isolate, target: "client:random", count: 1, recover_after: 2.08s}
  - {at: 4.16s, action: isolate-peers, target: "region:us", recover_after: 3.99s}
