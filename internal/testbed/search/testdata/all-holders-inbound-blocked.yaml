# The owner and its standby still send packets, and a distant node must claim the room.
seed: 9060073
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 100ms, action: throttle, target: "sfu:busiest", count: 2, recover_after: 210ms}
  - {at: 3.54s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 8.57s}
