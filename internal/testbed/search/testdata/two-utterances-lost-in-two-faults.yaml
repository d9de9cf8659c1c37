# A takeover loses a short utterance, and a second fault the start of the next. Together the two gaps exceed 1 s before the rejoin.
seed: 130011343
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.43s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.92s, over: 1s}, stay: 0s}
faults:
  - {at: 1.57s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 90ms}
  - {at: 2.15s, action: crash, target: "store:all", count: 1, recover_after: 340ms}
  - {at: 3.1s, action: isolate, target: "sfu:busiest", count: 2, recover_after: 4.3s}
  - {at: 5.38s, action: kill, target: "sfu:busiest", count: 1, recover_after: 1.04s}
