# failover: participant 1 (early-0.1, clean) at 12.000s: after isolate-peers of node 11.0.0.0:10000, media was missing for 6.268s after the rejoin at 10.059s, over the limit of 5s; audio resumed at 25.138s and video at never; ; the missing media was that of a sender who was rejoining
seed: 81005059
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
faults:
  - {at: 8.47s, action: drain, target: "store:random", count: 1, recover_after: 3.53s}
  - {at: 9.31s, action: crash, target: "zone:random", count: 1, recover_after: 180ms}
  - {at: 12s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 3.69s}
