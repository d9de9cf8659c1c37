# A throttled standby named the crashed owner in every lookup, and the gateways kept asking it.
seed: 50335677
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0, zone_rtt: 20ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.64s, over: 1s}, stay: 0s}
faults:
  - {at: 2.76s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 6.06s}
  - {at: 2.26s, action: rebind, target: "client:random", count: 1, recover_after: 1.29s}
  - {at: 2.31s, action: isolate, target: "client:random", count: 2, recover_after: 6.16s}
  - {at: 2.79s, action: rebind, target: "client:random", count: 1, recover_after: 2.79s}
  - {at: 3.17s, action: crash, target: "sfu:busiest", count: 2, recover_after: 5.5s}
  - {at: 2.21s, action: partition, target: "sfu:busiest", count: 1, recover_after: 670ms}
