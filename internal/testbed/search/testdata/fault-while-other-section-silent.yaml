# A section has failed, the receiver in another has rejoined once, and then its own node has a brief fault.
seed: 61107
duration: 33s
cluster: {sfu_nodes: 2, zones: 2, node_max_participants: 0, machine: small-vm, node_cores: 1.4, node_egress: 16Mbps, node_section_size: 2}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 3, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}}
faults:
  - {at: 4.56s, action: isolate-peers, target: "zone:random", count: 1, recover_after: 2.87s}
  - {at: 5.74s, action: rate-limit, rate: 1500kbps, target: "sfu:random", count: 2, recover_after: 660ms}
