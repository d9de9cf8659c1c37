# The second of two quick takeovers offered a lower ICE generation than the first.
seed: 9010305
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.04s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.41s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.91s, action: kill, target: "sfu:busiest", count: 1, recover_after: 730ms}
  - {at: 7.01s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 2, recover_after: 100ms}
  - {at: 7.59s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 290ms}
