# Two resumes each get a reset of the roster, and the second a replay.
seed: 9101073
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 4.6s, operation: remove, member: 1}]}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 770ms, over: 1s}, stay: 0s, without_fallback: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 3.99s, recover_after: 8.77s, members: 1, keeps_gateway: true}, requests: [{at: 7.84s, operation: end, member: 1}]}}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 500ms, over: 1s}, stay: 0s, without_fallback: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [3s, 15s], requests: [{at: 4.88s, operation: end, member: 1}]}}
faults:
  - {at: 820ms, action: drain, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.45s}
  - {at: 1.06s, action: pause, target: "store:random", count: 1, recover_after: 70ms}
  - {at: 2.01s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.18s}
  - {at: 6.92s, action: rollback, target: "store:all", count: 1, recover_after: 1.3s}
  - {at: 7.16s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 4s}
  - {at: 7.17s, action: kill, target: "sfu:busiest", count: 1, recover_after: 2.04s}
  - {at: 3.99s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 8.77s}
