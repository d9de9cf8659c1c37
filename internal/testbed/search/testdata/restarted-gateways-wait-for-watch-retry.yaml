# Restarted gateways are cut off before they have read the store, and refuse resumes until their watch is retried, 8.6 s after the repair.
seed: 180012412
duration: 33s
cluster: {sfu_nodes: 2, zones: 3, node_max_participants: 5}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 3.15s, action: crash, target: "zone:random", count: 2, recover_after: 150ms}
  - {at: 4.87s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 630ms}
  - {at: 5.49s, action: isolate-inbound, target: "store:leader", count: 1, recover_after: 7.64s}
  - {at: 7.84s, action: isolate-inbound, target: "gateway:busiest", count: 2, recover_after: 7.75s}
  - {at: 8.75s, action: isolate-peers, target: "sfu:standby-of-busiest", count: 1, recover_after: 290ms}
