# A round trip that spans a pause of the node must not block its keyframe requests.
seed: 11058119
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.36s, over: 1s}, stay: 0s}
faults:
  - {at: 1.55s, action: kill, target: "sfu:random", count: 2, recover_after: 20ms}
  - {at: 2.11s, action: pause, target: "zone:random", count: 2, recover_after: 6.62s}
  - {at: 6.91s, action: isolate, target: "zone:random", count: 1, recover_after: 2.97s}
