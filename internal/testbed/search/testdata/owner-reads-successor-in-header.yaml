# An owner read a higher epoch in the header, and kept the room until its next write.
seed: 203050008367
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 5, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.39s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.57s, over: 1s}, stay: 0s}
faults:
  - {at: 2.62s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 2.71s}
  - {at: 3.01s, action: isolate-clients, target: "sfu:busiest", count: 1, recover_after: 8.61s}
  - {at: 3.09s, action: clock-step, offset: 90s, target: "sfu:busiest", count: 1, recover_after: 480ms}
  - {at: 3.64s, action: kill, target: "sfu:busiest", count: 1, recover_after: 290ms}
  - {at: 3.64s, action: isolate, target: "zone:random", count: 1, recover_after: 8.47s}
