# A gateway that had just woken reported a dead owner as alive.
seed: 6000151
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 3.4s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 270ms}
  - {at: 5.41s, action: crash, target: "sfu:busiest", count: 1, recover_after: 8.22s}
  - {at: 5.42s, action: pause, target: "zone:random", count: 1, recover_after: 650ms}
