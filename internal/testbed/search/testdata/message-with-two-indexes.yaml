# data_messages: participant 0 (early-0.0, clean) at 10.214s: received message 9 of early-0.1 (index 1073741860, sent at 2.982s) with index 4294967373
seed: 225
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 50%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, cutoff: {at: 3.06s, recover_after: 5.79s, members: 6, keeps_gateway: false}, requests: []}}
faults:
  - {at: 5.62s, action: kill, target: "zone:random", count: 2, recover_after: 50ms}
