# roster: room fault0-0 at 33.010s: the history is not linearizable: the read by the final read at version 5, between 33.010s and 33.010s is ordered before the leave of fault0-0.3 (member 4) at version 6, between 5.355s and 5.442s
seed: 150002110
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 2.31s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.85s, over: 1s}, stay: 0s}
faults:
  - {at: 4.72s, action: wipe, target: "store:random", count: 1, recover_after: 5.04s}
  - {at: 4.99s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 580ms}
  - {at: 9.34s, action: wipe, target: "store:leader", count: 2, recover_after: 30ms}
  - {at: 10.69s, action: crash, target: "sfu:busiest", count: 1, recover_after: 40ms}
