# The whole cluster fails between the offer of a new session and its handshake.
seed: 7032926
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.72s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.58s, over: 1s}, stay: 0s}
faults:
  - {at: 5.06s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 8s}
  - {at: 5.7s, action: kill, target: "zone:random", count: 1, recover_after: 1.51s}
  - {at: 10.47s, action: isolate, target: "zone:random", count: 1, recover_after: 2.06s}
