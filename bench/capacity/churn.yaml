# steady.yaml with about 120 leaves and joins a second.
name: churn
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {count: 100, size: 6, cameras: 0, links: good, join: {over: 5s}, stay: [4s, 6s], replace: true}
