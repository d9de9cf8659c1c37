# A throttled standby measured the suspicion timeout only while it ran.
seed: 1002815
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.79s, over: 1s}, stay: 0s}
faults:
  - {at: 3.72s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 7.57s}
  - {at: 10.79s, action: crash, target: "sfu:busiest", count: 1, recover_after: 720ms}
