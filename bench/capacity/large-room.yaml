# One room of 1,000 with 8 cameras.
name: large-room
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {size: 1000, cameras: 8, view: speaker, links: good, join: {over: 8s}}
