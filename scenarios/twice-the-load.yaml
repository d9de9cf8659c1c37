# A burst of joins outruns admission, and leaves each node with twice the participants that it carries at full quality.
name: twice-the-load
seed: 31
duration: 30s
cluster: {sfu_nodes: 3, zones: 3, node_cores: 0.1}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: m, count: 36, size: 6, links: good, join: {over: 2s}}
