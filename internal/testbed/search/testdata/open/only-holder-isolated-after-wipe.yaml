# After a wipe of the store, a rejoin waits for the isolated node that has the only copy of the room.
seed: 5441
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.43s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.04s, over: 1s}, stay: 0s}
faults:
  - {at: 2.71s, action: wipe, target: "store:all", count: 1, recover_after: 960ms}
  - {at: 4.15s, action: kill, target: "zone:random", count: 1, recover_after: 470ms}
  - {at: 4.86s, action: wipe, target: "store:all", count: 1, recover_after: 730ms}
  - {at: 6.54s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 5.12s}
