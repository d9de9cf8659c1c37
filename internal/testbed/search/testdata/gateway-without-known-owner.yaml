seed: 22500662
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 5.31s, action: drain, target: "store:all", count: 2, recover_after: 8.11s}
  - {at: 5.85s, action: clock-step, offset: -1h, target: "gateway:random", count: 1, recover_after: 1.24s}
  - {at: 6.51s, action: clock-step, offset: 2s, target: "store:all", count: 1, recover_after: 640ms}
  - {at: 6.59s, action: isolate-inbound, target: "zone:random", count: 2, recover_after: 6.89s}
