# The age of a failure counts from the nomination if the takeover message is late.
seed: 7576
duration: 22s
cluster: {sfu_nodes: 4, zones: 3}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  weak: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 8%], burst_length: 3, queue: 800ms, down: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}, up: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}}
rooms:
  - {name: r, count: 2, size: 3, screen_shares: 0, codec: vp9-svc, view: speaker, speaker_turn: [2s, 8s], links: {good: 1, weak: 1}, join: {over: 3s}}
faults:
  - {at: 4165ms, action: pause, target: "sfu:busiest", recover_after: 995ms}
