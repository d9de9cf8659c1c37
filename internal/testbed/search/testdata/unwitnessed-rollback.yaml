# No process survives a rollback, so a newcomer repeats a version before a resume proves the loss.
seed: 701596
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 50%}
  - {name: fault0, size: 4, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 660ms, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 850ms}
  - {at: 940ms, action: rollback, target: "store:leader", count: 1, recover_after: 570ms}
  - {at: 990ms, action: wipe, target: "store:all", count: 1, recover_after: 180ms}
  - {at: 1.21s, action: crash, target: "zone:random", count: 1, recover_after: 2.44s}
