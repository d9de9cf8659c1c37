# A newcomer never got its standby's offer, and took 3 s to leave the silent gateway.
seed: 1001545
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.41s, over: 1s}, stay: 0s}
faults:
  - {at: 5.12s, action: crash, target: "gateway:busiest", count: 1, recover_after: 2.77s}
  - {at: 6.15s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 8.12s}
