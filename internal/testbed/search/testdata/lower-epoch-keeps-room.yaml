# An owner that outlives an uncommitted takeover must offer session IDs above those of the higher epoch.
seed: 902
duration: 33s
cluster: {sfu_nodes: 4, zones: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.26s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.8s, over: 1s}, stay: 0s}
faults:
  - {at: 1.97s, action: kill, target: "sfu:busiest", count: 1, recover_after: 2.64s}
  - {at: 2.49s, action: throttle, target: "sfu:busiest", count: 1, recover_after: 2.18s}
  - {at: 2.56s, action: drain, target: "sfu:busiest", count: 1, recover_after: 290ms}
  - {at: 2.65s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 850ms}
