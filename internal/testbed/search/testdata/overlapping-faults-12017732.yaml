# Faults overlap, and the notice or the media comes late.
seed: 12017732
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.95s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.27s, action: pause, target: "sfu:busiest", count: 1, recover_after: 3.41s}
  - {at: 5.22s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 380ms}
  - {at: 5.96s, action: crash, target: "sfu:busiest", count: 1, recover_after: 430ms}
  - {at: 7.34s, action: throttle, target: "sfu:busiest", count: 2, recover_after: 4.2s}
  - {at: 8.29s, action: throttle, target: "zone:random", count: 1, recover_after: 6.89s}
