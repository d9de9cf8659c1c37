# failover: participant 2 (early-0.2, clean) at 5.870s: after partition of node 11.0.0.1:10000, whose last packet came at 7.966s, audio resumed at 11.285s and a rejoin came at never: the clock ran for 2.440s, over the limit of 1s; participants [0] were speaking
seed: 5592
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0, section_size: 1, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], requests: [{at: 6.74s, operation: remove, member: 1}]}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 710ms, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: []}}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.41s, over: 1s}, stay: 0s, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 11.57s, operation: remove, member: 0}, {at: 6.31s, operation: remove, member: 1}, {at: 6.09s, operation: mute, member: 0}]}}
faults:
  - {at: 2.9s, action: throttle, target: "zone:random", count: 1, recover_after: 830ms}
  - {at: 2.99s, action: kill, target: "gateway:random", count: 2, recover_after: 210ms}
  - {at: 5.99s, action: crash, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.88s}
  - {at: 5.87s, action: partition, target: "zone:random", count: 1, recover_after: 5.05s}
