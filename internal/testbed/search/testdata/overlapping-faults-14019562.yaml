# Faults overlap, and the notice or the media comes late.
seed: 14019562
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.23s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.26s, over: 1s}, stay: 0s}
faults:
  - {at: 4.81s, action: crash, target: "store:leader", count: 1, recover_after: 8.13s}
  - {at: 5.54s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 610ms}
  - {at: 6.33s, action: isolate-peers, target: "gateway:random", count: 1, recover_after: 4.43s}
  - {at: 6.67s, action: kill, target: "store:random", count: 2, recover_after: 550ms}
  - {at: 7.64s, action: throttle, target: "zone:random", count: 1, recover_after: 840ms}
  - {at: 8.56s, action: throttle, target: "sfu:random", count: 1, recover_after: 4.94s}
