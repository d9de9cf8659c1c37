# An owner that received nothing reported the speaker as silent and offline, so the listener stopped expecting audio.
seed: 2004583
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.47s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.45s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.25s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 8.39s}
  - {at: 5.23s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.78s}
  - {at: 5.4s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 550ms}
