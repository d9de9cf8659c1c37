# The list of speakers must stay incomplete for as long as a sender is missing.
seed: 9601860
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.49s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.51s, over: 1s}, stay: 0s}
faults:
  - {at: 3.35s, action: crash, target: "sfu:busiest", count: 1, recover_after: 400ms}
  - {at: 3.42s, action: kill, target: "gateway:busiest", count: 2, recover_after: 7.98s}
  - {at: 7.18s, action: kill, target: "sfu:busiest", count: 1, recover_after: 890ms}
  - {at: 8.77s, action: pause, target: "zone:random", count: 2, recover_after: 6.24s}
