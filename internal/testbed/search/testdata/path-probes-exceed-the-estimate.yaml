# In a partition, the path probes of the previous owner and its standby took a slow link over 110% of the estimate.
seed: 2
duration: 23s
cluster: {sfu_nodes: 5, zones: 2}
links:
  slow: {rtt: [100ms, 200ms], loss: [1%, 3%], down: {rate: 320kbps}, up: {rate: 500kbps}}
rooms:
  - {count: 4, size: 4, cameras: 2, screen_shares: 1, links: slow, join: {over: 1s}}
faults:
  - {at: 7s, action: partition, target: "zone:random", recover_after: 4s}
