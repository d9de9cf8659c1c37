# The owner and its standby reached no client, and the third node was not appointed because it had stalled.
seed: 50119952
duration: 33s
cluster: {sfu_nodes: 3, zones: 2, node_max_participants: 0, machine: small-vm, node_cores: 0.2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
  - {name: fault0, size: 2, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 890ms, over: 1s}, stay: [1500ms, 3s]}
faults:
  - {at: 4.75s, action: pause, target: "sfu:busiest", count: 1, recover_after: 1.75s}
  - {at: 5.14s, action: partition, target: "gateway:busiest", count: 1, recover_after: 540ms}
  - {at: 5.98s, action: isolate-clients-outbound, target: "sfu:busiest", count: 2, recover_after: 6.11s}
  - {at: 7.00s, action: pause, target: "sfu:busiest", count: 1, recover_after: 320ms}
