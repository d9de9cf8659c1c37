# A paused standby woke after its replacement, and accepted the handover that was still in its socket.
seed: 1000503
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.6s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.14s, over: 1s}, stay: 0s}
faults:
  - {at: 2.83s, action: pause, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.26s}
  - {at: 2.88s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 690ms}
