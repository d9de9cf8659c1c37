# The deep queue that an outage leaves must not hold video back once it has gone.
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 650ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.72s, over: 1s}, stay: 0s}
faults:
  - {at: 3.11s, action: isolate, target: "client:random", count: 1, recover_after: 2.22s}
  - {at: 4.81s, action: pause, target: "zone:random", count: 1, recover_after: 220ms}
  - {at: 5.05s, action: crash, target: "store:all", count: 1, recover_after: 5.34s}
