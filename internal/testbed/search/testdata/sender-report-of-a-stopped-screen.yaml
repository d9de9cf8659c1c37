# decodability: participant 1 (early-0.1, clean) at 10.757s: slot 3 went back in capture time: it showed frame 15 of participant 0's screen (layer 0, T0, keyframe true, captured at 3.933s) after frame 23 of participant 0's screen (layer 0, T0, keyframe false, captured at 5.533s)
seed: 910505
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0, section_size: 2, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 5.57s, recover_after: 8.33s, members: 6, keeps_gateway: true}, requests: [{at: 5.84s, operation: remove, member: 1}, {at: 5.56s, operation: mute, member: 0}, {at: 5.62s, operation: remove, member: 1}]}}
  - {name: fault0, size: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.39s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [1s, 4s], cutoff: {at: 5.57s, recover_after: 8.33s, members: 6, keeps_gateway: true}, requests: [{at: 5.65s, operation: remove, member: 1}]}}
  - {name: outdated0, size: 4, cameras: 0, links: clean, join: {over: 1s}, signalling: {requests: [{at: 3.92s, operation: remove, member: 0}]}}
faults:
  - {at: 5.57s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 8.33s}
  - {at: 3.63s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 4.52s}
