# A speaker whose join waits for the store does not run a receiver's clock.
seed: 578
duration: 33s
cluster: {sfu_nodes: 2, zones: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: fault0, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.25s, over: 1s}, stay: 0s}
faults:
  - {at: 1.9s, action: isolate-peers, target: "store:all", count: 1, recover_after: 8.39s}
  - {at: 3.45s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 240ms}
