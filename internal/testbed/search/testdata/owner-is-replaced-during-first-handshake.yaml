# failover: participant 4 (fault0-0.1, lossy) at 3.820s: after isolate-peers of node 11.0.0.2:10000, audio resumed at 5.737s and a rejoin came at 5.151s: the clock ran for 1.202s, over the limit of 1s; participants [5] were speaking
seed: 94005397
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, without_fallback: 100%}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.93s, over: 1s}, stay: 0s}
  - {name: fault1, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.42s, over: 1s}, stay: 0s}
faults:
  - {at: 2.56s, action: isolate, target: "store:leader", count: 1, recover_after: 130ms}
  - {at: 3.165s, action: isolate-peers, target: "gateway:busiest", count: 1, recover_after: 1.25s}
  - {at: 3.178s, action: isolate, target: "zone:random", count: 1, recover_after: 2.6s}
  - {at: 3.285s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 290ms}
  - {at: 3.814s, action: isolate-peers, target: "zone:random", count: 2, recover_after: 560ms}
