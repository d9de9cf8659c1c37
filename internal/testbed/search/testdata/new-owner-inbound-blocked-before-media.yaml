# A new owner stopped receiving before it had sent media, and the client took the gateway's reports for the usual ones after a takeover.
seed: 6004722
duration: 33s
cluster: {sfu_nodes: 4, zones: 2, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 6.89s, action: kill, target: "sfu:busiest", count: 1, recover_after: 2.99s}
  - {at: 7.6s, action: isolate, target: "sfu:busiest", count: 1, recover_after: 6.54s}
  - {at: 7.9s, action: isolate-inbound, target: "sfu:busiest", count: 1, recover_after: 3.82s}
  - {at: 7.9s, action: crash, target: "sfu:random", count: 1, recover_after: 850ms}
