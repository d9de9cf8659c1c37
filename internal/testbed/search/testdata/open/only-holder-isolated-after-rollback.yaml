# After a rollback of the store, a rejoin waits for the isolated node that has the only copy of the room.
seed: 10169
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 2, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
faults:
  - {at: 660ms, action: rollback, target: "store:all", count: 1, recover_after: 5.1s}
  - {at: 710ms, action: kill, target: "sfu:busiest", count: 1, recover_after: 270ms}
  - {at: 5.03s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 6.62s}
