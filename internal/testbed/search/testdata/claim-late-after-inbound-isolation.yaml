# A room loses every holder, and is claimed only 5.7 s after the inbound isolation of the other nodes has ended.
seed: 705869
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 5.43s, over: 1s}, stay: 0s, without_fallback: 100%}
faults:
  - {at: 5.83s, action: pause, target: "sfu:random", count: 1, recover_after: 2.17s}
  - {at: 10.62s, action: kill, target: "zone:random", count: 1, recover_after: 1.37s}
  - {at: 12s, action: kill, target: "sfu:busiest", count: 1, recover_after: 7.22s}
  - {at: 12s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 6.48s}
