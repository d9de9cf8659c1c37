# A rejoin that is cancelled because media resumes still counts as an instruction.
seed: 143
duration: 33s
cluster: {sfu_nodes: 5, zones: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 7.53s, action: pause, target: "zone:random", count: 2, recover_after: 2.71s}
