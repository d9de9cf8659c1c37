# After a rollback, an owner that was cut off before the lost changes repeats their versions.
seed: 71004518
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
faults:
  - {at: 580ms, action: isolate, target: "sfu:busiest", count: 1, recover_after: 8.16s}
  - {at: 1.71s, action: crash, target: "sfu:busiest", count: 1, recover_after: 320ms}
  - {at: 1.93s, action: rollback, target: "store:all", count: 1, recover_after: 7.24s}
