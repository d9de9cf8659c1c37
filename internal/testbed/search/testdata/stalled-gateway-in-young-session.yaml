# A gateway that has just woken reports the owner as neither alive nor down, which must not pass for a new owner.
seed: 31002083
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 240ms, action: isolate-peers, target: "sfu:random", count: 1, recover_after: 1.71s}
  - {at: 2.16s, action: pause, target: "zone:random", count: 1, recover_after: 1.1s}
  - {at: 2.54s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 3.13s}
