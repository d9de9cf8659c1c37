# A burst of 500 joins for each node, beside running calls.
name: join-burst
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  burst: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: running, count: 100, size: 6, links: good, join: {over: 8s}}
  - {name: burst, count: 200, size: 5, cameras: 0, links: burst, join: {start: 18s, over: 1s}}
