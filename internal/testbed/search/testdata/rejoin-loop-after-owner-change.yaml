# A new session took the recent change of owner for a failure, and rejoined again and again.
seed: 9208300
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.91s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.37s, over: 1s}, stay: 0s}
faults:
  - {at: 5.13s, action: isolate-peers, target: "sfu:random", count: 1, recover_after: 270ms}
  - {at: 5.15s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 490ms}
  - {at: 5.32s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 5.64s}
