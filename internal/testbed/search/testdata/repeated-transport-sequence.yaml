# Two owners in quick succession start from one replica, and so use the same transport sequence numbers.
seed: 182822
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0, zone_rtt: 20ms, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 260ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.71s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 3.18s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 220ms}
  - {at: 6.94s, action: drain, target: "zone:random", count: 1, recover_after: 40ms}
  - {at: 7.02s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 2.23s}
  - {at: 7.54s, action: isolate, target: "client:random", count: 2, recover_after: 7.94s}
