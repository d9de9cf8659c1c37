# A new session must expect audio while other members are still rejoining.
seed: 10017459
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.47s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.83s, over: 1s}, stay: 0s}
faults:
  - {at: 3.13s, action: pause, target: "gateway:busiest", count: 1, recover_after: 1.28s}
  - {at: 3.16s, action: kill, target: "zone:random", count: 2, recover_after: 2.59s}
  - {at: 3.73s, action: crash, target: "sfu:busiest", count: 1, recover_after: 2.61s}
  - {at: 10.1s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 190ms}
