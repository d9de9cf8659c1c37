# The owners of two sections still reach their clients. Their standby must take over before its grant expires.
seed: 41011673
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.19s, over: 1s}, stay: 0s}
faults:
  - {at: 2.15s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 6.55s}
