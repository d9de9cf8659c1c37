# A rejoin request ended a working session, and the gateways failed before they delivered the next offer.
seed: 9017731
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 60ms, over: 1s}, stay: 0s}
faults:
  - {at: 430ms, action: rebind, target: "client:random", count: 2, recover_after: 60ms}
  - {at: 1s, action: isolate-inbound, target: "sfu:random", count: 2, recover_after: 1.23s}
  - {at: 2.77s, action: isolate, target: "gateway:random", count: 2, recover_after: 2.28s}
  - {at: 3.71s, action: drain, target: "sfu:busiest", count: 1, recover_after: 1.48s}
