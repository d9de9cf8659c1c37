# After a pause the node drops old speech and forwards later comfort noise, which proves no speech.
seed: 51356818
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.16s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.95s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.77s, action: rebind, target: "client:random", count: 1, recover_after: 380ms}
  - {at: 5.91s, action: pause, target: "sfu:standby-of-busiest", count: 1, recover_after: 700ms}
  - {at: 5.97s, action: pause, target: "sfu:busiest", count: 1, recover_after: 7.92s}
  - {at: 6.41s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 430ms}
