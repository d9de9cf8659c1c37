# Two nodes under a rate limit claimed the room in turn, while the healthy one counted as unreliable.
seed: 50463443
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.05s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.24s, over: 1s}, stay: 0s}
faults:
  - {at: 4.20s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.75s}
  - {at: 4.81s, action: throttle, target: "store:all", count: 1, recover_after: 1.13s}
  - {at: 5.12s, action: kill, target: "sfu:random", count: 2, recover_after: 430ms}
  - {at: 5.99s, action: rate-limit, rate: 300kbps, target: "sfu:busiest", count: 2, recover_after: 5.79s}
