# The only healthy node forgot the distance when all its peers fell silent, and took the store's answers for late.
seed: 2
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.47s, over: 1s}, stay: 0s}
faults:
  - {at: 2.22s, action: crash, target: "sfu:busiest", count: 1, recover_after: 850ms}
  - {at: 2.71s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.21s}
  - {at: 6.47s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 6.6s}
