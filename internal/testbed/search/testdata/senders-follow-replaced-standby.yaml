# The replacement of a partitioned standby hid that senders had followed it.
seed: 50121360
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0, zone_rtt: 80ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 880ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 1.58s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 1.3s}
  - {at: 1.63s, action: partition, target: "sfu:busiest", count: 2, recover_after: 680ms}
  - {at: 2.53s, action: isolate-peers, target: "gateway:random", count: 1, recover_after: 6.98s}
  - {at: 4.92s, action: partition, target: "sfu:random", count: 2, recover_after: 4.7s}
  - {at: 5.35s, action: rate-limit, rate: 700kbps, target: "sfu:busiest", count: 1, recover_after: 7.96s}
