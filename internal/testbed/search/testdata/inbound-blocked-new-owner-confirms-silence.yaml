# A new owner stopped receiving before the speaker's first packet, and reported that nobody spoke.
seed: 9100967
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.88s, over: 1s}, stay: 0s}
faults:
  - {at: 2.24s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 380ms}
  - {at: 2.27s, action: crash, target: "sfu:busiest", count: 1, recover_after: 6.12s}
  - {at: 2.72s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 670ms}
