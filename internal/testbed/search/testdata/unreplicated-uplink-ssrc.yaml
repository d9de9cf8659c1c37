# A sender whose SSRCs were named only to a cut-off owner must be told to rejoin.
seed: 20901
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.44s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.67s, over: 1s}, stay: 0s}
faults:
  - {at: 2.39s, action: kill, target: "sfu:busiest", count: 2, recover_after: 160ms}
  - {at: 3.02s, action: pause, target: "sfu:busiest", count: 2, recover_after: 1.41s}
  - {at: 3.48s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 920ms}
