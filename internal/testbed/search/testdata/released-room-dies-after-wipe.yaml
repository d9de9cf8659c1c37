# Every node is killed with the only copies of a released room, before a wiped store has returned.
seed: 880122
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [1s, 4s], cutoff: {at: 10.56s, recover_after: 2.48s, members: 2, keeps_gateway: true}, requests: [{at: 10.46s, operation: mute, member: 0}]}}
faults:
  - {at: 4.17s, action: wipe, target: "store:all", count: 1, recover_after: 420ms}
  - {at: 4.82s, action: kill, target: "store:random", count: 1, recover_after: 4.23s}
  - {at: 8.42s, action: kill, target: "zone:random", count: 1, recover_after: 120ms}
