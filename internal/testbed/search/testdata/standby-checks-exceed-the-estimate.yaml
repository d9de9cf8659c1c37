# In a partition, the repeated checks of two standbys took a slow link to 111% of the estimate.
seed: 1
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 6, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.15s, over: 1s}, stay: 0s}
faults:
  - {at: 3.44s, action: drain, target: "sfu:busiest", count: 1, recover_after: 300ms}
  - {at: 7.00s, action: partition, target: "zone:random", count: 1, recover_after: 2.72s}
