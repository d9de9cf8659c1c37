# roster: room fault1-0 at 8.170s: the history is not linearizable: the read by fault1-0.2 at version 6, between 0.220s and 8.170s is illegal: it lacks [] and wrongly holds [{1 fault1-0.2  {false false false} false {true false true false} false true {false false false} 0 }]
seed: 400510075
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0, section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 3, audience: 1, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 2.99s, recover_after: 3.44s, members: 6, keeps_gateway: true}, requests: [{at: 1.44s, operation: promote, member: 2}, {at: 2.28s, operation: remove, member: 0}, {at: 3.28s, operation: remove, member: 0}, {at: 8.5s, operation: block, member: 0}]}}
  - {name: fault0, size: 6, audience: 3, cameras: 3, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 560ms, over: 1s}, stay: 0s, without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 3000, cutoff: {at: 2.99s, recover_after: 3.44s, members: 6, keeps_gateway: true}, requests: [{at: 1.31s, operation: promote, member: 3}, {at: 2.08s, operation: remove, member: 5}, {at: 460ms, operation: mute, member: 0}, {at: 3.33s, operation: end, member: 0}, {at: 2.95s, operation: mute, member: 0}]}}
  - {name: fault1, size: 4, audience: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s], signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 2.99s, recover_after: 3.44s, members: 6, keeps_gateway: true}, requests: [{at: 1.59s, operation: promote, member: 2}, {at: 5.77s, operation: remove, member: 1}]}}
faults:
  - {at: 560ms, action: isolate-inbound, target: "gateway:random", count: 1, recover_after: 520ms}
  - {at: 600ms, action: kill, target: "sfu:standby-of-busiest", count: 1, recover_after: 520ms}
  - {at: 980ms, action: wipe, target: "store:all", count: 1, recover_after: 470ms}
  - {at: 1.63s, action: throttle, target: "store:leader", count: 1, recover_after: 5.58s}
  - {at: 2.99s, action: partition, target: "sfu:standby-of-busiest", count: 1, recover_after: 3.44s}
