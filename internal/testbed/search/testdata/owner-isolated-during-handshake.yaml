# The owner lost its peers, and forwarded on, while the speaker's handshake was incomplete.
seed: 9001176
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.71s, over: 1s}, stay: [1500ms, 3s]}
  - {name: fault1, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.73s, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 5.65s, action: isolate, target: "sfu:random", count: 1, recover_after: 2.29s}
  - {at: 6.88s, action: kill, target: "sfu:busiest", count: 1, recover_after: 4.92s}
  - {at: 9.31s, action: isolate-peers, target: "sfu:random", count: 1, recover_after: 650ms}
