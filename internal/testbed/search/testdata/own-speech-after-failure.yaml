# A listener's own interjection postponed its deadline.
seed: 9016615
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 4.82s, action: kill, target: "sfu:busiest", count: 2, recover_after: 480ms}
  - {at: 5.61s, action: kill, target: "sfu:busiest", count: 1, recover_after: 670ms}
  - {at: 5.83s, action: isolate, target: "gateway:busiest", count: 2, recover_after: 2.61s}
