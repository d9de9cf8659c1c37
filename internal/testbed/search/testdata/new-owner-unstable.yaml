# A gateway must report an unstable owner even just after a takeover.
seed: 10034673
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.96s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.83s, over: 1s}, stay: 0s}
faults:
  - {at: 5.83s, action: crash, target: "sfu:busiest", count: 1, recover_after: 550ms}
  - {at: 5.99s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 230ms}
  - {at: 5.99s, action: drain, target: "sfu:busiest", count: 2, recover_after: 2s}
  - {at: 6.91s, action: throttle, target: "sfu:busiest", count: 2, recover_after: 5.26s}
