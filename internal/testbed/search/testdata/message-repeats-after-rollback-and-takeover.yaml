# The store loses a room's messages while a standby takes the room over, so a repeated message gets a second index.
seed: 880196
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 3.49s, operation: end, member: 1}]}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.46s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 4.36s, operation: mute, member: 1}]}}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.17s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], requests: []}}
faults:
  - {at: 5.64s, action: rollback, target: "store:all", count: 1, recover_after: 1.75s}
  - {at: 6.19s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 5.33s}
  - {at: 3.44s, action: partition, target: "zone:random", count: 1, recover_after: 2.92s}
