# A node with a media fault is replaced as standby, has no client to test, and stays not ready for 60 s.
seed: 3258
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault1, size: 2, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.81s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.61s, action: isolate-clients-outbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.82s}
  - {at: 5.32s, action: rollback, target: "store:all", count: 2, recover_after: 2.37s}
