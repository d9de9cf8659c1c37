# RTCP from an owner that hears nothing must not satisfy the watchdog.
seed: 300
duration: 33s
cluster: {sfu_nodes: 2, zones: 3}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 5.84s, action: isolate-inbound, target: "sfu:busiest", count: 2, recover_after: 2.56s}
