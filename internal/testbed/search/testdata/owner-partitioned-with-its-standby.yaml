# A third node claims the room while the owner still hears its standby.
seed: 200670
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 1.6s, action: partition, target: "gateway:random", count: 1, recover_after: 2.99s}
  - {at: 1.91s, action: crash, target: "gateway:random", count: 2, recover_after: 1.74s}
  - {at: 2.38s, action: crash, target: "sfu:random", count: 1, recover_after: 160ms}
  - {at: 3.17s, action: partition, target: "sfu:busiest", count: 2, recover_after: 2.26s}
