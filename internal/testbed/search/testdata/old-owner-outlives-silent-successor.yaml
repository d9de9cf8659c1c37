# The gateways must return to the owner of the lower epoch.
seed: 9043667
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0, machine: small-vm, node_cores: 0.4}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.77s, over: 1s}, stay: 0s}
faults:
  - {at: 4.42s, action: isolate, target: "store:all", count: 1, recover_after: 2.82s}
  - {at: 5.8s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 760ms}
  - {at: 5.88s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 5.89s}
  - {at: 6.7s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 6.75s}
  - {at: 7.45s, action: rebind, target: "client:random", count: 1, recover_after: 150ms}
