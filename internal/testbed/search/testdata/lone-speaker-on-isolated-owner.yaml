# The other member rejoined elsewhere while this one spoke and looked for a gateway.
seed: 9414942
duration: 33s
cluster: {sfu_nodes: 3, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 390ms, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.71s, over: 1s}, stay: 0s}
faults:
  - {at: 3.35s, action: kill, target: "sfu:busiest", count: 1, recover_after: 370ms}
  - {at: 3.42s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 1.92s}
  - {at: 4.57s, action: isolate-peers, target: "sfu:busiest", count: 2, recover_after: 6.89s}
  - {at: 4.62s, action: isolate-inbound, target: "gateway:busiest", count: 1, recover_after: 4.18s}
