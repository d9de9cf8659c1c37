# A silent gateway together with a frozen tile must start the wait for audio.
seed: 11002469
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.52s, over: 1s}, stay: 0s}
faults:
  - {at: 4.3s, action: crash, target: "sfu:busiest", count: 1, recover_after: 6.93s}
  - {at: 9.11s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 100ms}
  - {at: 12s, action: crash, target: "sfu:standby-of-busiest", count: 1, recover_after: 280ms}
  - {at: 12s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 2.53s}
  - {at: 12s, action: crash, target: "gateway:random", count: 1, recover_after: 6.65s}
