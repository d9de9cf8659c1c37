# One client's worse path to a healthy owner put that node in quarantine.
seed: 570037
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.86s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.49s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.94s, action: pause, target: "sfu:busiest", count: 1, recover_after: 90ms}
  - {at: 5.67s, action: pause, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.09s}
  - {at: 8.01s, action: pause, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.6s}
