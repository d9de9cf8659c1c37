# 72,000 members in 12,000 rooms, without media, for search.sh.
name: search
seed: 1
duration: 150s
links:
  local: {rtt: 1ms, down: {rate: 100Mbps}, up: {rate: 100Mbps}}
rooms:
  - {name: team, count: 12000, size: 6, signalling_only: true, links: local, join: {over: 70s}}
