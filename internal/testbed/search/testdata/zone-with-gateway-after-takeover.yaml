# The new owner and a gateway lost their input together, and two clients needed an ICE restart.
seed: 1002390
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 4.23s, action: throttle, target: "zone:random", count: 1, recover_after: 670ms}
  - {at: 4.88s, action: isolate-inbound, target: "zone:random", count: 2, recover_after: 6.47s}
