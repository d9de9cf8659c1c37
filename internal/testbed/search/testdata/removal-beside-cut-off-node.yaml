# restrictions: participant 5 (fault0-0.1, clean) at 10.092s: after the remove that was requested at 9.920s and answered 200 at 10.092s, fault0-0.1 was sent media that fault0-0.0 captured at 10.746s
seed: 68
duration: 33s
cluster: {sfu_nodes: 5, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 6.83s, operation: remove, member: 1}]}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.66s, over: 1s}, stay: 0s, without_fallback: 50%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 7.08s, recover_after: 3.9s, members: 2, keeps_gateway: true}, requests: [{at: 9.92s, operation: remove, member: 1}]}}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.73s, over: 1s}, stay: 0s, without_fallback: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 7.08s, recover_after: 3.9s, members: 2, keeps_gateway: true}, requests: [{at: 3.3s, operation: mute, member: 1}, {at: 7.68s, operation: end, member: 1}, {at: 3.57s, operation: mute, member: 0}]}}
faults:
  - {at: 3.31s, action: kill, target: "gateway:random", count: 2, recover_after: 2.01s}
  - {at: 3.31s, action: pause, target: "gateway:busiest", count: 2, recover_after: 1.37s}
  - {at: 6.86s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 2, recover_after: 4.12s}
