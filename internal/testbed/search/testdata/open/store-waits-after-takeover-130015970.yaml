# A new owner and its standby are killed as the store loses its majority, and the rejoins wait for a store member that stays down.
seed: 130015970
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.13s, over: 1s}, stay: 0s}
faults:
  - {at: 6.06s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 410ms}
  - {at: 6.15s, action: crash, target: "store:random", count: 1, recover_after: 8.29s}
  - {at: 6.34s, action: crash, target: "store:leader", count: 1, recover_after: 210ms}
  - {at: 6.38s, action: kill, target: "zone:random", count: 1, recover_after: 2.7s}
