# The tiles of large-room.yaml, in one room of 200.
name: medium-room
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {size: 200, cameras: 8, view: speaker, links: good, join: {over: 8s}}
