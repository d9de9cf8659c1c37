# a session connected between the start of a drain and the next proof, so its listener rejoined 0.3 s late
seed: 25
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.87s, over: 1s}, stay: 0s}
faults:
  - {at: 2.22s, action: drain, target: "sfu:busiest", count: 2, recover_after: 400ms}
  - {at: 2.75s, action: drain, target: "zone:random", count: 1, recover_after: 3.82s}
