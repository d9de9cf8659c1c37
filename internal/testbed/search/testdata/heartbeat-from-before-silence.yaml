# A heartbeat that retransmissions have delayed must not extend a silence.
seed: 12059531
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 4.51s, action: isolate, target: "zone:random", count: 2, recover_after: 1.64s}
  - {at: 4.82s, action: pause, target: "zone:random", count: 1, recover_after: 1.9s}
