# restrictions: participant 0 (early-0.0, clean) at 9.151s: after the mute that was requested at 9.000s and answered 200 at 9.151s, early-0.1 was sent media that early-0.0 captured at 10.824s
seed: 519
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, signalling: {message_interval: [300ms, 2s], message_bytes: 1500, resume_interval: [1s, 4s], cutoff: {at: 5.91s, recover_after: 4.94s, members: 2, keeps_gateway: true}, requests: [{at: 1.75s, operation: mute, member: 0}]}}
faults:
  - {at: 770ms, action: isolate-peers, target: "store:random", count: 1, recover_after: 250ms}
  - {at: 950ms, action: pause, target: "store:random", count: 2, recover_after: 1.23s}
  - {at: 1.39s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 1.16s}
  - {at: 1.54s, action: drain, target: "gateway:random", count: 1, recover_after: 2.18s}
  - {at: 2.02s, action: crash, target: "zone:random", count: 1, recover_after: 680ms}
  - {at: 5.68s, action: partition, target: "sfu:busiest", count: 1, recover_after: 5.17s}
