# The replaced owner of a section drains, and tells the other section that its sender is no longer expected.
seed: 112075
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0, machine: small-vm, node_cores: 0.4, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 3.6s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 2, recover_after: 1.03s}
  - {at: 4.66s, action: isolate, target: "zone:random", count: 1, recover_after: 7.79s}
  - {at: 5.69s, action: drain, target: "sfu:busiest", count: 1, recover_after: 1.26s}
