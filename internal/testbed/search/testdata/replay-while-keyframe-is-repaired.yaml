# decodability: participant 1 (early-0.1, lossy) at 8.486s: slot 3 went back in capture time: it showed frame 29 of participant 0's screen (layer 0, T0, keyframe true, captured at 7.445s) after frame 32 of participant 0's screen (layer 0, T0, keyframe false, captured at 8.045s)
seed: 474
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 460ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 6, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.96s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 1.15s, action: isolate-clients, target: "sfu:busiest", count: 1, recover_after: 4.78s}
  - {at: 5.42s, action: isolate-inbound, target: "sfu:random", count: 1, recover_after: 3.01s}
  - {at: 5.46s, action: drain, target: "sfu:busiest", count: 2, recover_after: 2.88s}
  - {at: 5.62s, action: isolate, target: "gateway:random", count: 1, recover_after: 630ms}
