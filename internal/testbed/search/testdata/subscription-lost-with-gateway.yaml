# A newcomer's subscription never reached the owner, which then failed.
seed: 9515448
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.6s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 7.44s, over: 1s}, stay: 0s}
faults:
  - {at: 4.88s, action: drain, target: "sfu:random", count: 1, recover_after: 8.11s}
  - {at: 7.86s, action: pause, target: "gateway:random", count: 1, recover_after: 8.37s}
  - {at: 10.35s, action: kill, target: "gateway:busiest", count: 1, recover_after: 570ms}
  - {at: 10.45s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 610ms}
