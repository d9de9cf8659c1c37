# A takeover paused the screen of a presenter with a camera, a gateway lost the end of that pause, and the rejoin came 0.4 s late.
seed: 2768
duration: 20s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
faults:
  - {at: 5.074s, action: isolate-clients, target: "sfu:busiest", count: 1, recover_after: 780ms}
  - {at: 5.612s, action: isolate, target: "gateway:busiest", count: 1, recover_after: 930ms}
  - {at: 6.902s, action: isolate-clients, target: "sfu:busiest", count: 2, recover_after: 430ms}
