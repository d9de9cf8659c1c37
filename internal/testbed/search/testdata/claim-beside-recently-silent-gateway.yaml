# An owner without a standby vouched for silence for 2 s after the gateway beyond a partition fell silent.
seed: 40068788
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 5, machine: small-vm, node_cores: 0.2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 200ms, over: 1s}, stay: 0s}
faults:
  - {at: 1.07s, action: drain, target: "sfu:busiest", count: 1, recover_after: 730ms}
  - {at: 4.50s, action: partition, target: "zone:random", count: 1, recover_after: 1.94s}
