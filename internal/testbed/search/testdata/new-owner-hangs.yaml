# The new owner hung before its clients had another standby.
seed: 1002873
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 3.49s, action: pause, target: "sfu:busiest", count: 1, recover_after: 900ms}
  - {at: 3.91s, action: pause, target: "sfu:busiest", count: 1, recover_after: 670ms}
