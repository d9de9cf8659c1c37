# A client that moved to an owner which died uncommitted must not ignore the surviving older owner for ever.
seed: 11016
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.04s, action: isolate, target: "zone:random", count: 1, recover_after: 5.84s}
  - {at: 2.65s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 2.19s}
  - {at: 2.76s, action: isolate, target: "sfu:random", count: 1, recover_after: 3.67s}
  - {at: 2.8s, action: isolate, target: "client:random", count: 1, recover_after: 5.42s}
  - {at: 4.81s, action: kill, target: "zone:random", count: 1, recover_after: 930ms}
