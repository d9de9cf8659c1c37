# The steps and faults of scenarios/full-peak-regions.yaml, for six nodes and one generator.
name: rehearsal
seed: 1
duration: 70s
cluster:
  regions: {us: 4, eu: 2}
  region_rtt: {us-eu: 90ms}
  region_loss: 0.2%
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: early, count: 20, size: {2: 2, 4: 2, 8: 1}, cameras: 1, max_tile_height: 180, links: good, spanning: 30%, join: {over: 8s}}
  - {name: surge, count: 30, size: {2: 2, 4: 2, 8: 1}, cameras: 0, links: good, spanning: 30%, join: {start: 10s, over: 4s}}
faults:
  - {at: 30s, action: kill, target: "sfu:busiest", recover_after: 4s}
  - {at: 36s, action: kill, target: "store:leader", recover_after: 3s}
  - {at: 40s, action: crash, target: "sfu:random", recover_after: 4s}
  - {at: 46s, action: kill, target: "gateway:busiest", recover_after: 3s}
  - {at: 54s, action: isolate, target: "region:eu", recover_after: 8s}
