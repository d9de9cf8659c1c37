seed: 26524669
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.2s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 350ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.44s, action: pause, target: "store:leader", count: 1, recover_after: 2.86s}
  - {at: 3.18s, action: rate-limit, rate: 300kbps, target: "sfu:busiest", count: 1, recover_after: 2.16s}
  - {at: 3.26s, action: isolate, target: "client:random", count: 1, recover_after: 790ms}
  - {at: 3.4s, action: rebind, target: "client:random", count: 1, recover_after: 1.64s}
  - {at: 3.42s, action: crash, target: "gateway:random", count: 1, recover_after: 410ms}
