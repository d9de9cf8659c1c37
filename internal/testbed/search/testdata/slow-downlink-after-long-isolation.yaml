# After an owner's isolation of several seconds, the tiles on a varying downlink stay paused for over 5 s.
seed: 6000230
duration: 24s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 890ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.67s, action: isolate, target: "client:random", count: 1, recover_after: 1.53s}
  - {at: 3.70s, action: kill, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.41s}
  - {at: 5.96s, action: isolate, target: "zone:random", count: 2, recover_after: 5.19s}
  - {at: 6.43s, action: isolate-clients-outbound, target: "gateway:busiest", count: 1, recover_after: 8.53s}
