# A drain that begins while a sender is missing must start the listeners' wait for audio.
seed: 9601250
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.11s, over: 1s}, stay: 0s}
faults:
  - {at: 1.55s, action: crash, target: "sfu:busiest", count: 1, recover_after: 60ms}
  - {at: 1.64s, action: isolate, target: "client:random", count: 1, recover_after: 5.1s}
  - {at: 5.97s, action: drain, target: "sfu:busiest", count: 2, recover_after: 190ms}
