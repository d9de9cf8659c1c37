# One gateway's report of lost media was dropped, because another gateway's lookup was running.
seed: 7040333
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0, zone_rtt: 150ms}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.22s, over: 1s}, stay: 0s}
  - {name: fault1, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.04s, over: 1s}, stay: 0s}
faults:
  - {at: 1.53s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 60ms}
  - {at: 3.75s, action: isolate, target: "sfu:busiest", count: 2, recover_after: 2.89s}
  - {at: 7.2s, action: isolate, target: "sfu:standby-of-busiest", count: 1, recover_after: 650ms}
  - {at: 7.29s, action: partition, target: "sfu:random", count: 2, recover_after: 6.84s}
  - {at: 8.24s, action: kill, target: "sfu:standby-of-busiest", count: 2, recover_after: 530ms}
