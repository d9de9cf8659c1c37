# The senders of another section follow a standby that is cut off, while their owner keeps reporting.
seed: 51372409
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0, zone_rtt: 150ms, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.81s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.94s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.62s, action: crash, target: "sfu:busiest", count: 1, recover_after: 200ms}
  - {at: 5.94s, action: throttle, target: "sfu:busiest", count: 2, recover_after: 430ms}
  - {at: 6.21s, action: isolate, target: "client:random", count: 1, recover_after: 740ms}
  - {at: 6.6s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 2.42s}
  - {at: 6.79s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.29s}
  - {at: 8.84s, action: partition, target: "sfu:standby-of-busiest", count: 2, recover_after: 3.86s}
