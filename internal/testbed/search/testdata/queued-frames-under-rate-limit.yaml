seed: 21602586
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0, zone_rtt: 80ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 510ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.25s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 2.23s}
  - {at: 2.97s, action: crash, target: "sfu:standby-of-busiest", count: 1, recover_after: 8.05s}
  - {at: 3.9s, action: rate-limit, rate: 300kbps, target: "sfu:busiest", count: 1, recover_after: 7.81s}
  - {at: 4.22s, action: throttle, target: "gateway:busiest", count: 1, recover_after: 1.38s}
