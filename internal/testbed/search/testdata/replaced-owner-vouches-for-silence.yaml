# A client returned from an outage to an owner that did not know that it had been replaced.
seed: 9511281
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.43s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 780ms, over: 1s}, stay: 0s}
faults:
  - {at: 1.68s, action: crash, target: "store:all", count: 2, recover_after: 180ms}
  - {at: 1.68s, action: isolate-inbound, target: "gateway:busiest", count: 1, recover_after: 2.66s}
  - {at: 2.28s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 3.04s}
  - {at: 2.28s, action: isolate, target: "client:random", count: 2, recover_after: 3.98s}
