# bitrate: participant 4 (early-0.4, clean) at 9.500s: all nodes together sent 649 kbps, over 110% of the highest estimate of 565 kbps
seed: 400110093
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0%}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, audience: 3, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, spanning: 100%, signalling: {requests: [{at: 6.51s, operation: promote, member: 3}, {at: 7.29s, operation: demote, member: 3}, {at: 7.83s, operation: promote, member: 5}, {at: 7.89s, operation: demote, member: 5}, {at: 8.79s, operation: remove, member: 5}, ]}}
  - {name: fault0, size: 5, audience: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.61s, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%, spanning: 0%, signalling: {requests: [{at: 5.93s, operation: promote, member: 3}, {at: 7.4s, operation: demote, member: 3}, {at: 7.61s, operation: remove, member: 4}, ]}}
  - {name: fault1, size: 7, audience: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.38s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, spanning: 0%, signalling: {requests: [{at: 9.45s, operation: promote, member: 4}, {at: 9.58s, operation: demote, member: 4}, {at: 6.53s, operation: promote, member: 5}, {at: 5.81s, operation: remove, member: 6}, ]}}
faults:
  - {at: 5.67s, action: pause, target: "store:all", count: 1, recover_after: 270ms}
  - {at: 5.76s, action: rebind, target: "client:random", count: 1, recover_after: 1.53s}
  - {at: 6.55s, action: crash, target: "sfu:standby-of-busiest", count: 1, recover_after: 290ms}
  - {at: 6.58s, action: crash, target: "sfu:random", count: 2, recover_after: 420ms}
  - {at: 7.52s, action: partition, target: "zone:random", count: 1, recover_after: 8.76s}
  - {at: 7.59s, action: crash, target: "sfu:busiest", count: 1, recover_after: 6.22s}
