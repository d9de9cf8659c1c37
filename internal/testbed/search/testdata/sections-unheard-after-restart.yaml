# After a restart of every node, one section has an owner and speech, while the others wait for the store.
seed: 138984
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 5, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 5, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.73s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.77s, over: 1s}, stay: 0s}
faults:
  - {at: 2.79s, action: crash, target: "sfu:busiest", count: 2, recover_after: 430ms}
  - {at: 3.05s, action: isolate-peers, target: "gateway:busiest", count: 1, recover_after: 2.34s}
  - {at: 3.74s, action: isolate-peers, target: "store:all", count: 1, recover_after: 3.52s}
  - {at: 4.54s, action: packet-loss, share: 5%, target: "sfu:busiest", count: 2, recover_after: 330ms}
