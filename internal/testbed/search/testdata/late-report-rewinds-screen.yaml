# decodability: participant 1 (early-0.1, clean) at 11.061s: slot 3 went back in capture time: it showed frame 1 of participant 0's screen (layer 0, T0, keyframe true, captured at 1.423s) after frame 3 of participant 0's screen (layer 0, T0, keyframe false, captured at 2.090s)
seed: 2687
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 5, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, requests: [{at: 2.72s, operation: mute, member: 1}, {at: 11.89s, operation: remove, member: 1}, {at: 11.71s, operation: mute, member: 1}]}}
  - {name: fault0, size: 2, cameras: 2, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [1s, 4s], cutoff: {at: 11.19s, recover_after: 5.09s, members: 1, keeps_gateway: true}, requests: [{at: 11.47s, operation: mute, member: 1}]}}
faults:
  - {at: 2.24s, action: isolate, target: "client:random", count: 1, recover_after: 8.4s}
