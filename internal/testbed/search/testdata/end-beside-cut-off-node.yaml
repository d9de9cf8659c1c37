# restrictions: participant 0 (early-0.0, lossy) at 15.816s: after the end that was requested at 10.210s and answered 200 at 15.816s, early-0.1 was sent media that early-0.0 captured at 17.582s
seed: 208
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 9.36s, recover_after: 8.25s, members: 2, keeps_gateway: true}, requests: [{at: 10.21s, operation: end, member: 0}]}}
faults:
  - {at: 1.5s, action: isolate-peers, target: "store:random", count: 1, recover_after: 410ms}
  - {at: 9.36s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 8.25s}
