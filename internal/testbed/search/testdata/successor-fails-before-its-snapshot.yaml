# The first standby takes two empty sections and crashes before the second standby has heard of it.
seed: 400570042
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0.2%, section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 5, audience: 1, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.17s, over: 1s}, stay: 0s, without_fallback: 50%, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 5.08s, operation: promote, member: 4}, {at: 7.72s, operation: demote, member: 4}, {at: 10.33s, operation: remove, member: 4}, {at: 6.87s, operation: remove, member: 0}, {at: 6.04s, operation: block, member: 0}, {at: 5.28s, operation: end, member: 0}]}}
  - {name: fault1, size: 6, audience: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.38s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, spanning: 0%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 6.85s, recover_after: 2.51s, members: 1, keeps_gateway: true}, requests: [{at: 7.03s, operation: promote, member: 4}, {at: 7.41s, operation: demote, member: 4}, {at: 6.47s, operation: promote, member: 5}, {at: 9.35s, operation: block, member: 0}]}}
faults:
  - {at: 5.06s, action: kill, target: "gateway:busiest", count: 1, recover_after: 470ms}
  - {at: 5.55s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 270ms}
  - {at: 6.35s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.73s}
  - {at: 6.54s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 190ms}
  - {at: 7.99s, action: crash, target: "region:eu", recover_after: 6.78s}
  - {at: 6.85s, action: partition, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.51s}
