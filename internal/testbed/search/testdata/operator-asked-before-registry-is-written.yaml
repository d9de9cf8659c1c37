# A gateway that knows every node must not ask for an operator before it has written them.
seed: 9200645
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 4.81s, operation: end, member: 1}]}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.72s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 7.74s, recover_after: 3.08s, members: 2, keeps_gateway: true}, requests: [{at: 6.18s, operation: remove, member: 0}, {at: 8.45s, operation: mute, member: 0}, {at: 5.01s, operation: mute, member: 1}]}}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.3s, over: 1s}, stay: 0s, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 7.87s, operation: remove, member: 0}]}}
faults:
  - {at: 4.91s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 4.38s}
  - {at: 5.03s, action: crash, target: "sfu:busiest", count: 1, recover_after: 3.62s}
  - {at: 8.07s, action: rollback, target: "store:all", count: 1, recover_after: 910ms}
  - {at: 7.38s, action: crash, target: "sfu:busiest", count: 2, recover_after: 4.51s}
  - {at: 7.74s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 3.08s}
