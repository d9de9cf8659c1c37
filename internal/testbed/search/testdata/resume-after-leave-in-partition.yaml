# roster: room early-0 at 19.542s: the resume that early-0.0 sent at 19.220s was confirmed, although its leave was committed by 18.636s
seed: 99
duration: 33s
cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], cutoff: {at: 11.56s, recover_after: 7.9s, members: 2, keeps_gateway: false}, requests: [{at: 14.46s, operation: remove, member: 0}]}}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.7s, over: 1s}, stay: 0s, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, cutoff: {at: 11.56s, recover_after: 7.9s, members: 2, keeps_gateway: false}, requests: [{at: 11.91s, operation: end, member: 1}, {at: 6.19s, operation: remove, member: 0}]}}
faults:
  - {at: 5.07s, action: pause, target: "zone:random", count: 1, recover_after: 4.34s}
  - {at: 5.5s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 630ms}
  - {at: 5.79s, action: throttle, target: "store:random", count: 1, recover_after: 2.82s}
  - {at: 5.79s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 7.12s}
  - {at: 6.62s, action: kill, target: "store:leader", count: 1, recover_after: 3.78s}
  - {at: 11.56s, action: partition, target: "zone:random", count: 1, recover_after: 7.9s}
