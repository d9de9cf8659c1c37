# roster: room early-0 at 1.727s: the history is not linearizable: the update of early-0.5 (member 7) at version 8, between 0.000s and 1.727s is illegal: the member's presence before it is false
seed: 400310068
duration: 33s
cluster: {regions: {us: 3, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, node_cores: 0.05}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 7, audience: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 50%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 2.14s, operation: promote, member: 4}, {at: 4.65s, operation: demote, member: 4}, {at: 4.72s, operation: remove, member: 4}, {at: 1.02s, operation: promote, member: 5}, {at: 1.08s, operation: demote, member: 5}, {at: 1.49s, operation: promote, member: 6}, {at: 1.57s, operation: demote, member: 6}, {at: 1.61s, operation: remove, member: 6}, {at: 14.62s, operation: block, member: 1}]}}
  - {name: outdated0, size: 6, audience: 2, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 950ms, operation: remove, member: 4}, {at: 4.19s, operation: end, member: 0}]}}
  - {name: outdated1, size: 7, audience: 3, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 970ms, operation: promote, member: 5}, {at: 1.12s, operation: demote, member: 5}, {at: 2.78s, operation: promote, member: 6}, {at: 4.08s, operation: demote, member: 6}, {at: 4.86s, operation: remove, member: 6}, {at: 4.19s, operation: remove, member: 0}]}}
faults:
  - {at: 3.74s, action: isolate, target: "sfu:standby-of-busiest", count: 1, recover_after: 6.62s}
  - {at: 10.13s, action: wipe, target: "store:all", count: 1, recover_after: 230ms}
  - {at: 10.13s, action: kill, target: "sfu:random", count: 4, recover_after: 230ms}
