# A move timed out before the room's claim committed, while a leave waited for both.
seed: 9005328
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.32s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.37s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.54s, action: drain, target: "sfu:standby-of-busiest", count: 2, recover_after: 1.17s}
  - {at: 4.56s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 8.82s}
  - {at: 4.57s, action: pause, target: "store:random", count: 1, recover_after: 4.23s}
  - {at: 5.64s, action: isolate-peers, target: "store:leader", count: 2, recover_after: 6.79s}
  - {at: 7s, action: pause, target: "sfu:standby-of-busiest", count: 1, recover_after: 3.75s}
