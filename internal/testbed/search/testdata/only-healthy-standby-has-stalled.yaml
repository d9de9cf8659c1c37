# The owner and its standby reach no client, and the only healthy node was passed over for a recent pause.
seed: 7023172
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 310ms, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 1.13s, action: rate-limit, rate: 300kbps, target: "store:leader", count: 1, recover_after: 50ms}
  - {at: 4.75s, action: rate-limit, rate: 1500kbps, target: "gateway:random", count: 1, recover_after: 7.6s}
  - {at: 5.64s, action: pause, target: "sfu:busiest", count: 1, recover_after: 790ms}
  - {at: 6.56s, action: isolate-clients-outbound, target: "sfu:busiest", count: 2, recover_after: 5.74s}
