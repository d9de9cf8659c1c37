# A speaker's rejoin request replaced a session that the takeover would have continued.
seed: 2000904
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.63s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 6.79s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.61s, action: isolate-inbound, target: "sfu:standby-of-busiest", count: 1, recover_after: 450ms}
  - {at: 8.83s, action: isolate, target: "sfu:busiest", count: 2, recover_after: 5.5s}
