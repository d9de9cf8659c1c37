# A heartbeat ended the listener's wait for audio although the owner still waited for the speaker.
seed: 2000396
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 600ms, action: crash, target: "gateway:busiest", count: 1, recover_after: 5.51s}
  - {at: 2.48s, action: crash, target: "sfu:busiest", count: 1, recover_after: 140ms}
  - {at: 2.82s, action: kill, target: "gateway:busiest", count: 2, recover_after: 490ms}
