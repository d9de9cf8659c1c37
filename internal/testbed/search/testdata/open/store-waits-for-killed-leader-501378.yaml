# Every node crashes, and the rejoins wait for the store, whose leader is killed while a restarted member catches up.
seed: 501378
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.23s, over: 1s}, stay: 0s}
faults:
  - {at: 820ms, action: drain, target: "store:leader", count: 1, recover_after: 740ms}
  - {at: 1.42s, action: kill, target: "sfu:random", count: 1, recover_after: 1.93s}
  - {at: 2.12s, action: crash, target: "sfu:busiest", count: 2, recover_after: 450ms}
  - {at: 2.6s, action: kill, target: "store:leader", count: 1, recover_after: 5.48s}
