# A member whose link was out at the takeover may speak before the owner hears of its return.
seed: 9617417
duration: 33s
cluster: {sfu_nodes: 5, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 560ms, action: isolate, target: "client:random", count: 1, recover_after: 8.87s}
  - {at: 5.04s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 2.24s}
