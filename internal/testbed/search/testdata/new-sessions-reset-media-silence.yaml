# Requests for new sessions ended the owner's media silence just before the second standby's turn.
seed: 160050471828
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0, zone_rtt: 250ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.41s, over: 1s}, stay: 0s}
faults:
  - {at: 2.39s, action: isolate, target: "client:random", count: 1, recover_after: 240ms}
  - {at: 2.44s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 290ms}
  - {at: 3.09s, action: isolate-clients-outbound, target: "sfu:random", count: 2, recover_after: 6.23s}
