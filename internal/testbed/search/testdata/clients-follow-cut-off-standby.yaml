# A standby takes the clients and is cut off before its claim. The owner must offer them new sessions at once.
seed: 51182686
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0, machine: small-vm, node_cores: 0.2, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.46s, over: 1s}, stay: 0s}
  - {name: fault1, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.18s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.31s, action: partition, target: "sfu:busiest", count: 1, recover_after: 560ms}
  - {at: 3.39s, action: drain, target: "store:random", count: 1, recover_after: 670ms}
  - {at: 3.71s, action: partition, target: "sfu:busiest", count: 1, recover_after: 8.57s}
