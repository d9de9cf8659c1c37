# An owner without peers forwarded on, so the client dated the failure too late.
seed: 9207467
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.75s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 7.39s, over: 1s}, stay: 0s}
faults:
  - {at: 3.75s, action: drain, target: "sfu:busiest", count: 1, recover_after: 2.16s}
  - {at: 8.09s, action: isolate-inbound, target: "store:all", count: 2, recover_after: 2.91s}
  - {at: 11.68s, action: isolate-peers, target: "gateway:busiest", count: 1, recover_after: 620ms}
  - {at: 12s, action: isolate-peers, target: "sfu:busiest", count: 1, recover_after: 250ms}
