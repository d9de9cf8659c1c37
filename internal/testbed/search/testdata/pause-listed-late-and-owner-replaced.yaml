# failover: participant 4 (fault0-0.2, clean) at 4.600s: after isolate-inbound of node 11.0.0.2:10000, video resumed at 7.843s and a rejoin came at 7.745s: the clock ran for 3.145s, over the limit of 3s; at 5.337s, 1 of 1 tiles were owed, and missing were: camera of 2 (paused true, resumed at 7.843s)
seed: 83012151
duration: 33s
cluster: {sfu_nodes: 3, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 50%}
  - {name: fault0, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 0s, over: 1s}, stay: 0s}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 3.69s, over: 1s}, stay: 0s, without_fallback: 100%}
faults:
  - {at: 210ms, action: kill, target: "store:random", count: 1, recover_after: 30ms}
  - {at: 4.08s, action: isolate, target: "zone:random", count: 1, recover_after: 6.55s}
  - {at: 4.6s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 730ms}
