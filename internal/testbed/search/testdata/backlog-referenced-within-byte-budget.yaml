# A backlog within the byte budget was committed by reference, and lost when its holders drained.
seed: 810061
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [1s, 4s], requests: []}}
faults:
  - {at: 5.33s, action: drain, target: "zone:random", count: 1, recover_after: 560ms}
  - {at: 3.37s, action: partition, target: "zone:random", count: 1, recover_after: 2.56s}
