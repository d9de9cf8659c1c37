# The second failure found no standby, because none can be appointed while the store is down.
seed: 1002385
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.38s, over: 1s}, stay: 0s}
faults:
  - {at: 8.41s, action: kill, target: "store:random", count: 2, recover_after: 2.7s}
  - {at: 8.94s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 380ms}
  - {at: 9.16s, action: crash, target: "sfu:busiest", count: 1, recover_after: 500ms}
