# The roster of full-peak.yaml for one machine: most members use signalling only, and 150 pairs have audio.
name: roster
seed: 1
duration: 165s
links:
  local: {rtt: 1ms, down: {rate: 100Mbps}, up: {rate: 100Mbps}}
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: audio, count: 150, size: 2, cameras: 0, links: good, join: {over: 70s}}
  - name: early
    count: 8700
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    signalling_only: true
    links: local
    join: {over: 80s}
  - name: on-the-hour
    count: 3500
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    signalling_only: true
    links: local
    join: {start: 80s, over: 30s}
