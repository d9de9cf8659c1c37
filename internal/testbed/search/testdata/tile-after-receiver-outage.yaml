# A tile stayed frozen for 3 s after an outage of its receiver's link.
seed: 9001875
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 2.37s, action: isolate, target: "client:random", count: 1, recover_after: 4.5s}
  - {at: 3.11s, action: throttle, target: "sfu:busiest", count: 2, recover_after: 220ms}
