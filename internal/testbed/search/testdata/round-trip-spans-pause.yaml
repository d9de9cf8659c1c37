# Feedback that waited through a pause of the node must not count as a round trip.
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 510ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 570ms, action: throttle, target: "gateway:random", count: 2, recover_after: 1.22s}
  - {at: 910ms, action: isolate-peers, target: "store:all", count: 1, recover_after: 550ms}
  - {at: 2.73s, action: pause, target: "zone:random", count: 1, recover_after: 8.64s}
  - {at: 3.13s, action: kill, target: "sfu:busiest", count: 1, recover_after: 7.04s}
