# An owner whose peer had fallen silent before the partition kept a sender after the majority had claimed the room.
seed: 9238797
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0, zone_rtt: 250ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
faults:
  - {at: 0.37s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 3.89s}
  - {at: 0.73s, action: clock-step, offset: 90s, target: "sfu:busiest", count: 1, recover_after: 740ms}
  - {at: 0.76s, action: isolate, target: "gateway:random", count: 1, recover_after: 1.89s}
  - {at: 5.37s, action: partition, target: "zone:random", count: 1, recover_after: 7.21s}
