# The loss of the gateway while a sender rejoins must start the wait for audio.
seed: 10029282
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.34s, over: 1s}, stay: 0s}
faults:
  - {at: 2.73s, action: crash, target: "sfu:standby-of-busiest", count: 2, recover_after: 80ms}
  - {at: 3.35s, action: kill, target: "sfu:busiest", count: 1, recover_after: 580ms}
  - {at: 5.89s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 8.2s}
  - {at: 5.98s, action: drain, target: "gateway:random", count: 2, recover_after: 620ms}
