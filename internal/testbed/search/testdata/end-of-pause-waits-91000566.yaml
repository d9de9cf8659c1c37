# A screen played while the message that ends its pause waited for a gateway, and no rejoin came in time.
seed: 91000566
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 2, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.89s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 5.02s, over: 1s}, stay: 0s}
faults:
  - {at: 10.31s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 6.38s}
  - {at: 11.6s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.81s}
  - {at: 11.94s, action: partition, target: "sfu:busiest", count: 1, recover_after: 6.68s}
