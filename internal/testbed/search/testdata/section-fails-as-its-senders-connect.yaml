# A section is cut off before it can report that its first senders have connected.
seed: 51513434
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0, zone_rtt: 150ms, machine: small-vm, node_cores: 1.4, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 5, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.21s, over: 1s}, stay: 0s}
  - {name: fault1, size: 5, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.15s, over: 1s}, stay: 0s}
faults:
  - {at: 1.29s, action: drain, target: "store:random", count: 1, recover_after: 5.67s}
  - {at: 5.3s, action: throttle, target: "gateway:busiest", count: 1, recover_after: 2.38s}
  - {at: 5.71s, action: partition, target: "sfu:busiest", count: 1, recover_after: 720ms}
  - {at: 5.88s, action: throttle, target: "sfu:standby-of-busiest", count: 2, recover_after: 20ms}
  - {at: 6.67s, action: drain, target: "store:all", count: 1, recover_after: 2.11s}
  - {at: 6.83s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 8.5s}
