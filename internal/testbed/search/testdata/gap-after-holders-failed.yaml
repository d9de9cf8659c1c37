# data_messages: participant 0 (early-0.0, lossy) at 15.493s: was told of a gap, although every message since 10.236s must be stored
seed: 3
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: []}}
faults:
  - {at: 11.21s, action: kill, target: "sfu:random", count: 1, recover_after: 300ms}
  - {at: 10.29s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 8.26s}
  - {at: 7.75s, action: partition, target: "sfu:busiest", count: 1, recover_after: 4.26s}
