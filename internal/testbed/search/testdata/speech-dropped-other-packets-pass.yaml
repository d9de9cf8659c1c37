# A rate limit dropped speech, and the other packets of its sender counted as silence.
seed: 50107542
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0, machine: small-vm, node_cores: 1.4}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.9s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.11s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.57s, action: rate-limit, rate: 300kbps, target: "sfu:standby-of-busiest", count: 2, recover_after: 6.61s}
  - {at: 5.60s, action: partition, target: "sfu:busiest", count: 2, recover_after: 960ms}
  - {at: 6.33s, action: isolate, target: "store:all", count: 1, recover_after: 2.59s}
