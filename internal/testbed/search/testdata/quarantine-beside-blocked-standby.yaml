# A node in quarantine handed its room to a standby that reached no client either.
seed: 101171
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 680ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.15s, over: 1s}, stay: 0s}
faults:
  - {at: 3.65s, action: pause, target: "sfu:busiest", count: 1, recover_after: 690ms}
  - {at: 3.74s, action: isolate-clients-outbound, target: "sfu:busiest", count: 2, recover_after: 6.18s}
