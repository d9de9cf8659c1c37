# The tiles of large-room.yaml, in rooms of 9.
name: small-rooms
duration: 30s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {count: 111, size: 9, cameras: 8, view: speaker, links: good, join: {over: 8s}}
