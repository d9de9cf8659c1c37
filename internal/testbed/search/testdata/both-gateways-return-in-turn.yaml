seed: 9238751
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 5, machine: small-vm, node_cores: 0.2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.33s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.29s, over: 1s}, stay: 0s}
faults:
  - {at: 3.95s, action: partition, target: "gateway:busiest", count: 1, recover_after: 7.08s}
  - {at: 6.5s, action: rebind, target: "client:random", count: 1, recover_after: 350ms}
  - {at: 6.57s, action: isolate-inbound, target: "gateway:busiest", count: 1, recover_after: 6.88s}
  - {at: 7.45s, action: crash, target: "sfu:busiest", count: 2, recover_after: 1.32s}
