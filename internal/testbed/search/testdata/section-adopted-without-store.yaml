# A section's owner is cut off with the store's quorum. Few clients report that, and the standby's grant expires.
seed: 51480450
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.02s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.98s, action: throttle, target: "zone:random", count: 1, recover_after: 2.26s}
  - {at: 5.02s, action: isolate, target: "client:random", count: 1, recover_after: 890ms}
  - {at: 5.32s, action: isolate-peers, target: "zone:random", count: 2, recover_after: 6.04s}
