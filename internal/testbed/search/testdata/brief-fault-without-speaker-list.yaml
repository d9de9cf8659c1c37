# Speech must not end the wait for audio until the new owner has reported a complete list.
seed: 9617615
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 170ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 710ms, over: 1s}, stay: 0s}
faults:
  - {at: 410ms, action: crash, target: "sfu:busiest", count: 1, recover_after: 410ms}
  - {at: 1.01s, action: isolate-inbound, target: "gateway:busiest", count: 2, recover_after: 5.43s}
  - {at: 1.77s, action: crash, target: "sfu:busiest", count: 2, recover_after: 480ms}
  - {at: 2.29s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 1.32s}
  - {at: 4.15s, action: isolate, target: "zone:random", count: 1, recover_after: 160ms}
