# The second standby waited its turn behind one that was in quarantine because no client reached it.
seed: 50012740
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5, zone_rtt: 250ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault1, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.32s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.56s, action: isolate-clients-outbound, target: "sfu:busiest", count: 2, recover_after: 7.27s}
  - {at: 4.60s, action: rebind, target: "client:random", count: 1, recover_after: 110ms}
  - {at: 5.41s, action: pause, target: "gateway:busiest", count: 1, recover_after: 2.13s}
  - {at: 6.14s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.96s}
