# roster: room fault1-0 at 8.008s: version 9 sets IsAudience of fault1-0.6 to false, without a request
seed: 72031029
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 20ms, eu-in: 60ms, us-in: 70ms}, region_loss: 0.2%, node_cores: 0.05}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 5, audience: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [3s, 15s], requests: [{at: 5.38s, operation: promote, member: 4}, {at: 5.49s, operation: demote, member: 4}, {at: 2.1s, operation: remove, member: 0}, {at: 8.87s, operation: remove, member: 1}, {at: 9.43s, operation: remove, member: 1}]}}
  - {name: fault0, size: 5, audience: 1, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 1.92s, over: 1s}, stay: [1500ms, 3s], spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [1s, 4s], requests: [{at: 5.85s, operation: remove, member: 4}, ]}}
  - {name: fault1, size: 8, audience: 2, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.94s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 2.16s, recover_after: 3.97s, members: 2, keeps_gateway: false}, requests: [{at: 7.17s, operation: promote, member: 6}, {at: 9.36s, operation: demote, member: 6}, {at: 5.84s, operation: promote, member: 7}, {at: 6.17s, operation: demote, member: 7}, {at: 7.59s, operation: block, member: 0}, {at: 4.13s, operation: remove, member: 1}, {at: 4.16s, operation: end, member: 0}]}}
  - {name: outdated0, size: 6, audience: 2, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 6.36s, operation: promote, member: 4}, {at: 6.93s, operation: demote, member: 4}, {at: 6.97s, operation: remove, member: 4}, {at: 7.52s, operation: remove, member: 5}, {at: 3.38s, operation: remove, member: 0}]}}
  - {name: outdated1, size: 7, audience: 3, cameras: 0, links: clean, join: {over: 8.15s}, signalling: {requests: [{at: 5.27s, operation: remove, member: 4}, {at: 8.23s, operation: promote, member: 5}, {at: 8.42s, operation: demote, member: 5}, {at: 10.12s, operation: remove, member: 5}, {at: 3.38s, operation: end, member: 0}]}}
faults:
  - {at: 4.23s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.27s}
  - {at: 2.16s, action: partition, target: "zone:random", count: 2, recover_after: 3.97s}
  - {at: 3.22s, action: pause, target: "sfu:busiest", count: 1, recover_after: 5.92s}
  - {at: 8.15s, action: rollback, target: "store:all", count: 1, recover_after: 990ms}
  - {at: 8.15s, action: kill, target: "sfu:random", count: 4, recover_after: 990ms}
