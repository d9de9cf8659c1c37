# A burst of 500 joins with cameras on one node, beside running calls. Compare the stall of "good" with single-2-66.
name: join-burst
seed: 5
duration: 30s
cluster: {node_max_participants: 100000}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  burst: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: running, count: 66, size: 6, links: good, join: {over: 8s}}
  - {name: burst, count: 84, size: 6, links: burst, join: {start: 18s, over: 1s}}
