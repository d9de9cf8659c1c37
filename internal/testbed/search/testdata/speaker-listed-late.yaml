# A speaker who is listed late must not postpone the deadline if the list was incomplete until then.
seed: 11058113
duration: 33s
cluster: {sfu_nodes: 4, zones: 1, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.4s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.35s, over: 1s}, stay: 0s}
faults:
  - {at: 3.86s, action: pause, target: "sfu:busiest", count: 1, recover_after: 400ms}
  - {at: 3.89s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 2.52s}
  - {at: 4.26s, action: rebind, target: "client:random", count: 1, recover_after: 80ms}
