# The new owner is partitioned, and cannot detect it, while the speaker is still missing from the first fault.
seed: 7023075
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0, machine: small-vm, node_cores: 0.4}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.03s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.25s, over: 1s}, stay: 0s}
faults:
  - {at: 4.72s, action: throttle, target: "store:leader", count: 1, recover_after: 6.19s}
  - {at: 5.6s, action: isolate-clients-outbound, target: "gateway:busiest", count: 2, recover_after: 130ms}
  - {at: 6.35s, action: clock-step, offset: -6m, target: "gateway:busiest", count: 1, recover_after: 370ms}
  - {at: 6.37s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 1.54s}
  - {at: 7.59s, action: partition, target: "zone:random", count: 1, recover_after: 4.52s}
