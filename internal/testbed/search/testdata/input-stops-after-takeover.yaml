# A new owner lost its input, and the beacon no longer asked the client to confirm the last speech.
seed: 726050504510
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0, zone_rtt: 80ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.38s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.12s, over: 1s}, stay: 0s}
faults:
  - {at: 2.96s, action: partition, target: "sfu:busiest", count: 1, recover_after: 6.76s}
  - {at: 3.70s, action: rate-limit, rate: 300kbps, target: "sfu:busiest", count: 1, recover_after: 2.5s}
  - {at: 3.79s, action: isolate-inbound, target: "zone:random", count: 2, recover_after: 2.09s}
