# The only node that knows of a leave is killed, and then every store disk is wiped.
seed: 71004324
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 290ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.21s, action: isolate, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.18s}
  - {at: 6.99s, action: kill, target: "sfu:busiest", count: 1, recover_after: 1.51s}
  - {at: 10.19s, action: wipe, target: "store:leader", count: 2, recover_after: 1.17s}
  - {at: 10.64s, action: wipe, target: "store:random", count: 2, recover_after: 440ms}
