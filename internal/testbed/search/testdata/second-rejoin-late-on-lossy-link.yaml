# After several faults, the previous owner yields, and the second rejoin of a listener on a lossy link is 0.11 s late.
seed: 111000199
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 4, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 2, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 1.07s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 570ms}
  - {at: 1.68s, action: isolate-inbound, target: "gateway:random", count: 1, recover_after: 260ms}
  - {at: 2.62s, action: isolate-clients-outbound, target: "gateway:busiest", count: 1, recover_after: 2.99s}
  - {at: 2.65s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 520ms}
  - {at: 3.08s, action: wipe, target: "store:all", count: 1, recover_after: 1.1s}
  - {at: 3.23s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 1244ms}
