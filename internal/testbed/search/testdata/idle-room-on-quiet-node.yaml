# A quiet node reported a momentary silence, and a client with no media to receive took that for a failure.
seed: 8003957
duration: 33s
cluster: {sfu_nodes: 2, zones: 1, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.53s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.47s, over: 1s}, stay: 0s}
faults:
  - {at: 1.62s, action: drain, target: "sfu:busiest", count: 1, recover_after: 970ms}
  - {at: 2.44s, action: pause, target: "sfu:random", count: 1, recover_after: 3.13s}
