# The owner's speech is lost, and then its input. The beacons that follow must not vouch for that speech.
seed: 7042742
duration: 33s
cluster: {sfu_nodes: 5, zones: 1, node_max_participants: 0, zone_rtt: 250ms, machine: small-vm, node_cores: 0.4}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 2.72s, action: isolate-clients-outbound, target: "sfu:busiest", count: 1, recover_after: 4.39s}
  - {at: 3.14s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 2.69s}
