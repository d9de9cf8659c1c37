# Speech is still in its sender's uplink when that sender's section is cut off.
seed: 51368852
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0, zone_rtt: 250ms, machine: small-vm, node_cores: 0.4, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 5, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 5, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.88s, over: 1s}, stay: 0s}
faults:
  - {at: 360ms, action: drain, target: "sfu:random", count: 2, recover_after: 680ms}
  - {at: 4.94s, action: clock-step, offset: -6m, target: "sfu:busiest", count: 2, recover_after: 2.31s}
  - {at: 5.35s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 2.4s}
  - {at: 8.14s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 1.33s}
  - {at: 9.06s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 640ms}
