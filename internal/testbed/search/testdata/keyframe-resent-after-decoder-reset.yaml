# A client returns from a long outage, selects a standby for a moment, and so resets its decoders.
seed: 51361610
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.06s, over: 1s}, stay: 0s}
  - {name: fault1, size: 5, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.24s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.53s, action: isolate, target: "client:random", count: 1, recover_after: 7.1s}
  - {at: 4.56s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 3.48s}
  - {at: 5.19s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 2, recover_after: 2.52s}
  - {at: 5.26s, action: pause, target: "gateway:busiest", count: 1, recover_after: 1.62s}
  - {at: 5.56s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 330ms}
