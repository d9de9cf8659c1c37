# convergence: room fault0-0 has 3 committed members, expected 5
seed: 209100295
duration: 53s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, section_size: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 7, audience: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, spanning: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 7.45s, operation: promote, member: 5}, {at: 8.14s, operation: demote, member: 5}, {at: 8.26s, operation: promote, member: 6}, ]}}
  - {name: fault0, size: 5, audience: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.84s, over: 1s}, stay: 0s, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 5.74s, operation: remove, member: 2}, {at: 4.44s, operation: remove, member: 3}, {at: 6.98s, operation: promote, member: 4}, {at: 7.09s, operation: demote, member: 4}, ]}}
  - {name: fault1, size: 4, audience: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.22s, over: 1s}, stay: [1500ms, 3s], spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 8.03s, operation: remove, member: 2}, {at: 4.39s, operation: promote, member: 3}, {at: 4.57s, operation: demote, member: 3}, {at: 7.19s, operation: remove, member: 3}, ]}}
faults:
  - {at: 4.49s, action: drain, target: "store:leader", count: 1, recover_after: 1.38s}
  - {at: 6.42s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 750ms}
  - {at: 7.41s, action: pause, target: "sfu:busiest", count: 1, recover_after: 8.54s}
  - {at: 8.23s, action: drain, target: "store:leader", count: 1, recover_after: 180ms}
  - {at: 8.22s, action: isolate, target: "region:in", recover_after: 8.53s}
