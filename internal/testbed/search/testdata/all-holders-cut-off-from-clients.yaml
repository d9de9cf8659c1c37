# Only the fourth node reaches the clients, so the owner must appoint it as a standby.
seed: 9
duration: 26s
cluster: {sfu_nodes: 4, zones: 3}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, links: clean, join: {over: 1s}}
faults:
  - {at: 5s, action: isolate-clients, target: "sfu:random", count: 3, recover_after: 9s}
