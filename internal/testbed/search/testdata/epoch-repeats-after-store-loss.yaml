# A new owner has the epoch of a destroyed one, and must not repeat its indexes.
seed: 9102204
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: []}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.43s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 4.87s, operation: mute, member: 0}]}}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4s, over: 1s}, stay: 0s, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: []}}
faults:
  - {at: 4.9s, action: drain, target: "sfu:random", count: 2, recover_after: 650ms}
  - {at: 8.33s, action: wipe, target: "store:all", count: 1, recover_after: 3.46s}
  - {at: 8.67s, action: kill, target: "sfu:busiest", count: 1, recover_after: 2.96s}
  - {at: 4.93s, action: partition, target: "sfu:standby-of-busiest", count: 2, recover_after: 8.97s}
  - {at: 7.47s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 3.33s}
