# A session with few packets needs the same watchdog timeout as a busy one.
seed: 165
duration: 33s
cluster: {sfu_nodes: 2, zones: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.92s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.76s, over: 1s}, stay: 0s}
faults:
  - {at: 4.56s, action: kill, target: "sfu:busiest", count: 1, recover_after: 7.84s}
  - {at: 5.38s, action: pause, target: "sfu:busiest", count: 1, recover_after: 2.77s}
