# Two seconds of heavy loss at the node held the estimate at its floor, and the only tile paused, for 8 s.
seed: 195
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0, machine: small-vm, node_cores: 0.4}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.14s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.48s, action: packet-loss, share: 25%, target: "zone:random", count: 1, recover_after: 1.72s}
  - {at: 7.68s, action: packet-loss, share: 60%, target: "sfu:busiest", count: 1, recover_after: 2.23s}
