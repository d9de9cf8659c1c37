# The burst of old audio from a node that wakes must not end the wait for audio.
seed: 10005532
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.1s, action: crash, target: "sfu:busiest", count: 1, recover_after: 90ms}
  - {at: 2.36s, action: pause, target: "sfu:busiest", count: 1, recover_after: 940ms}
  - {at: 3.24s, action: throttle, target: "sfu:random", count: 1, recover_after: 1.66s}
