# An owner whose outgoing media is lost replaces every session. The first offers must list the standbys.
seed: 6000304
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 0, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault1, size: 6, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 510ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.41s, action: rollback, target: "store:all", count: 1, recover_after: 410ms}
  - {at: 3.49s, action: crash, target: "sfu:busiest", count: 2, recover_after: 1.53s}
  - {at: 4.31s, action: isolate-clients-outbound, target: "sfu:busiest", count: 1, recover_after: 6.8s}
