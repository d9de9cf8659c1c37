# A gateway answered 404 for the first copy of a promotion, and its second copy then took effect.
seed: 944005028
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0, node_cores: 0.2, machine: small-vm}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 6, audience: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {requests: [{at: 5.82s, operation: promote, member: 3}, {at: 5.49s, operation: promote, member: 4}, {at: 6.26s, operation: demote, member: 4}, {at: 6.01s, operation: remove, member: 5}, ]}}
  - {name: fault0, size: 4, audience: 1, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.14s, over: 1s}, stay: 0s, signalling: {requests: []}}
  - {name: fault1, size: 6, audience: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.53s, over: 1s}, stay: 0s, without_fallback: 100%, signalling: {requests: [{at: 7.46s, operation: promote, member: 3}, {at: 10.22s, operation: demote, member: 3}, {at: 5.06s, operation: promote, member: 4}, {at: 5.12s, operation: demote, member: 4}, {at: 5.35s, operation: remove, member: 4}, {at: 5.82s, operation: promote, member: 5}, {at: 5.95s, operation: demote, member: 5}, {at: 6.04s, operation: remove, member: 5}, ]}}
faults:
  - {at: 4.45s, action: isolate-peers, target: "store:all", count: 1, recover_after: 370ms}
  - {at: 4.94s, action: crash, target: "sfu:busiest", count: 1, recover_after: 6.44s}
  - {at: 5.1s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.57s}
