# A delayed report that the owner was alive outlived the gateway's connection.
seed: 9013963
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 5.13s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 8.45s}
  - {at: 5.15s, action: isolate, target: "zone:random", count: 2, recover_after: 3.69s}
  - {at: 5.21s, action: crash, target: "zone:random", count: 1, recover_after: 210ms}
