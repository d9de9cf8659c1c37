# Every process restarts. Each read of a header takes up to 0.75 s, so a section has no time for a needless one.
seed: 41002431
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0, zone_rtt: 250ms, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 6.45s, action: crash, target: "zone:random", count: 1, recover_after: 690ms}
  - {at: 6.46s, action: crash, target: "zone:random", count: 1, recover_after: 870ms}
