# Every node with a copy of the room is killed, and then every store disk is wiped.
seed: 188
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 2, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
faults:
  - {at: 5.02s, action: kill, target: "sfu:busiest", count: 2, recover_after: 1.83s}
  - {at: 5.47s, action: wipe, target: "store:all", count: 1, recover_after: 370ms}
