# The reference for churn.yaml.
name: steady
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {count: 100, size: 6, cameras: 0, links: good, join: {over: 5s}}
