# A draining node must keep serving while its peers are only briefly unavailable.
seed: 259
duration: 33s
cluster: {sfu_nodes: 3, zones: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.76s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.17s, over: 1s}, stay: 0s}
faults:
  - {at: 2.05s, action: drain, target: "sfu:random", count: 1, recover_after: 7.68s}
  - {at: 2.76s, action: drain, target: "sfu:standby-of-busiest", count: 2, recover_after: 1.95s}
  - {at: 3.07s, action: drain, target: "zone:random", count: 1, recover_after: 110ms}
