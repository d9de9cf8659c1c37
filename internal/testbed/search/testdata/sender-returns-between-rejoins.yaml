# A sender returns for a moment between two rejoins, which must not restart the wait for its audio.
seed: 36
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.91s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 800ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.59s, action: crash, target: "sfu:busiest", count: 1, recover_after: 1.5s}
  - {at: 3.37s, action: drain, target: "sfu:standby-of-busiest", count: 1, recover_after: 5.5s}
  - {at: 4.27s, action: crash, target: "sfu:busiest", count: 2, recover_after: 2.44s}
