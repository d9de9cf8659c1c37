# A brief fall of the estimate just after a takeover stops two tiles, which then wait 2.6 s for a keyframe.
seed: 11383
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 1, screen_shares: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}}
  - {name: fault0, size: 6, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 4.2s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 3.15s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.56s, action: kill, target: "sfu:standby-of-busiest", count: 1, recover_after: 140ms}
  - {at: 6.13s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 5.67s}
