# Only a node whose grant waits for the store has the last messages.
seed: 9100485
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 2.93s, recover_after: 5.25s, members: 2, keeps_gateway: true}, requests: [{at: 7.92s, operation: remove, member: 1}]}}
faults:
  - {at: 4.42s, action: kill, target: "sfu:busiest", count: 1, recover_after: 2.66s}
  - {at: 6.31s, action: wipe, target: "store:all", count: 1, recover_after: 1.08s}
  - {at: 4.72s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 4s}
  - {at: 2.93s, action: partition, target: "zone:random", count: 1, recover_after: 5.25s}
