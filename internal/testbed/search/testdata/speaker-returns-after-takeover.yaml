# A member whose link was out during the takeover returned and spoke, while its nomination was retried once a second.
seed: 9001324
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 160ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 410ms, over: 1s}, stay: 0s}
faults:
  - {at: 380ms, action: pause, target: "sfu:busiest", count: 1, recover_after: 5.83s}
  - {at: 550ms, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 2.35s}
  - {at: 4.56s, action: isolate, target: "client:random", count: 1, recover_after: 7.07s}
  - {at: 5.55s, action: kill, target: "sfu:busiest", count: 1, recover_after: 980ms}
