# A standby takes clients beyond a partition for its own media fault, by the outdated replica of their silent owner.
seed: 180000042
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 0, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [1s, 4s], cutoff: {at: 6.44s, recover_after: 6.83s, members: 1, keeps_gateway: false}, requests: [{at: 7.33s, operation: end, member: 1}, {at: 6.43s, operation: mute, member: 1}, {at: 6.59s, operation: remove, member: 0}]}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.27s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [100ms, 300ms], message_bytes: 3000, resume_interval: [1s, 4s], cutoff: {at: 6.44s, recover_after: 6.83s, members: 1, keeps_gateway: false}, requests: [{at: 5.87s, operation: remove, member: 1}]}}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.53s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, resume_interval: [1s, 4s], requests: [{at: 9.59s, operation: remove, member: 0}]}}
faults:
  - {at: 5.66s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 2.95s}
  - {at: 5.83s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 1.27s}
  - {at: 6.44s, action: partition, target: "sfu:busiest", count: 2, recover_after: 6.83s}
