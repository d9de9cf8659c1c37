# New sessions overrun the slow uplinks of a screen and of cameras, whose tiles stay paused for 8 s after the rejoin.
seed: 81000087
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 3, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault1, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 5.63s, over: 1s}, stay: 0s}
faults:
  - {at: 5.81s, action: crash, target: "sfu:busiest", count: 1, recover_after: 1.08s}
  - {at: 5.93s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.48s}
  - {at: 6.38s, action: kill, target: "sfu:busiest", count: 1, recover_after: 8.93s}
