# Every process crashes, and the rejoins wait for a store member that stays down.
seed: 5001608
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 7.74s, action: crash, target: "zone:random", count: 2, recover_after: 80ms}
  - {at: 7.91s, action: kill, target: "store:random", count: 1, recover_after: 5.44s}
