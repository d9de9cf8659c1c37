# A new session's fallback slot goes back by one frame, from the camera's lowest layer to the fallback stream.
seed: 94060198
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.2s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.67s, over: 1s}, stay: 0s}
faults:
  - {at: 5.19s, action: pause, target: "sfu:busiest", count: 1, recover_after: 5.43s}
  - {at: 5.38s, action: crash, target: "sfu:busiest", count: 1, recover_after: 4.43s}
  - {at: 6.39s, action: isolate-peers, target: "gateway:busiest", count: 1, recover_after: 450ms}
