# A client of a destroyed owner has a higher index than the messages that an earlier owner then commits.
seed: 9100114
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [3s, 15s], cutoff: {at: 4.15s, recover_after: 4.84s, members: 1, keeps_gateway: true}, requests: [{at: 6.55s, operation: remove, member: 0}, {at: 2.41s, operation: mute, member: 1}, {at: 4.42s, operation: end, member: 0}]}}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.82s, over: 1s}, stay: 0s, without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [3s, 15s], requests: []}}
faults:
  - {at: 2.56s, action: drain, target: "gateway:random", count: 1, recover_after: 2.18s}
  - {at: 3.69s, action: isolate-peers, target: "sfu:random", count: 1, recover_after: 470ms}
  - {at: 4.13s, action: isolate-peers, target: "gateway:random", count: 1, recover_after: 300ms}
  - {at: 4.34s, action: wipe, target: "store:all", count: 1, recover_after: 3.01s}
  - {at: 4.58s, action: kill, target: "sfu:busiest", count: 2, recover_after: 70ms}
  - {at: 3.15s, action: partition, target: "sfu:busiest", count: 1, recover_after: 5.84s}
