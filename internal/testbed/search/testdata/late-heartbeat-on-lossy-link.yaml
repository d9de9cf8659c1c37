# A client rejoined with no fault, because its gateway's report was one TCP retransmission late.
seed: 6003170
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 200ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 2.97s, action: kill, target: "sfu:busiest", count: 1, recover_after: 230ms}
