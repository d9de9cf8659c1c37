# The last packets of an owner that received nothing made the failure seem later.
seed: 9013582
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 430ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.32s, over: 1s}, stay: 0s}
faults:
  - {at: 4.91s, action: kill, target: "sfu:busiest", count: 1, recover_after: 3.35s}
  - {at: 5.13s, action: crash, target: "gateway:random", count: 2, recover_after: 7.07s}
  - {at: 10.12s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.71s}
