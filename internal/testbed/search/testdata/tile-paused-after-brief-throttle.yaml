# A paused tile resumed in another slot while its viewer had no gateway, and its frames raised the video watermark.
seed: 7897
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 6, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.9s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.46s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.7s, action: isolate, target: "client:random", count: 1, recover_after: 750ms}
  - {at: 5.56s, action: drain, target: "gateway:busiest", count: 1, recover_after: 2.67s}
  - {at: 6.04s, action: drain, target: "gateway:random", count: 1, recover_after: 1.36s}
  - {at: 6.09s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 230ms}
