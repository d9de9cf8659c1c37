# An owner loses its peers and then its output, and a tile stays paused for 3.4 s with no notice.
seed: 71005284
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.99s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 9.5s, over: 1s}, stay: 0s}
faults:
  - {at: 4.82s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 1.02s}
  - {at: 10.72s, action: isolate-clients-outbound, target: "sfu:busiest", count: 1, recover_after: 240ms}
