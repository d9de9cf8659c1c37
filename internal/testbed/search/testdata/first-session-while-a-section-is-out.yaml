# failover: participant 4 (fault0-0.1, lossy) at 4.660s: after partition of node 11.0.0.0:10000, audio resumed at 7.791s and a rejoin came at 6.083s: the clock ran for 1.423s, over the limit of 1s; participants [3] were speaking
seed: 6300
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0, section_size: 2, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [1s, 4s], requests: [{at: 3.85s, operation: mute, member: 1}, {at: 2.93s, operation: mute, member: 0}]}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.79s, over: 1s}, stay: 0s, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 7.63s, operation: remove, member: 1}, {at: 7.6s, operation: mute, member: 0}]}}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 5.88s, recover_after: 4.86s, members: 2, keeps_gateway: false}, requests: [{at: 2.93s, operation: remove, member: 0}]}}
faults:
  - {at: 2.38s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.41s}
  - {at: 3.02s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 6.77s}
  - {at: 4.66s, action: partition, target: "zone:random", count: 1, recover_after: 6.08s}
