# full-peak-light.yaml on three continents, with every kind of fault and finally the loss of a region. See docs/results.md.
name: full-peak-regions
seed: 43
duration: 255s
cluster:
  regions: {us: 180, eu: 140, in: 80}
  zones: 3
  region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}
  region_loss: 0.2%
links:
  good:
    rtt: [20ms, 60ms]
    down: {rate: 20Mbps}
    up: {rate: 8Mbps}
  weak:
    rtt: [60ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    burst_length: 2
    down: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
    up: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
rooms:
  - name: all-hands
    count: 3
    size: 300
    cameras: 1
    max_tile_height: 180
    view: speaker
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 100%
    join: {start: 0s, over: 60s}
  - name: early-video
    count: 2150
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 1
    max_tile_height: 180
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 30%
    join: {start: 5s, over: 65s}
  - name: early-audio
    count: 6450
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 0
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 30%
    join: {start: 5s, over: 65s}
  - name: on-the-hour-video
    count: 850
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 1
    max_tile_height: 180
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 30%
    join: {start: 80s, over: 10s}
  - name: on-the-hour-audio
    count: 2550
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 0
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 30%
    join: {start: 80s, over: 10s}
  - name: after-the-loss
    count: 200
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 0
    links: {good: 67, weak: 33}
    regions: {us: 45, eu: 35, in: 20}
    spanning: 30%
    join: {start: 195s, over: 10s}
faults:
  - {at: 85s, action: kill, target: "sfu:random"}
  - {at: 115s, action: kill, target: "sfu:busiest"}
  - {at: 130s, action: kill, target: "store:leader", recover_after: 15s}
  - {at: 130s, action: isolate, target: "sfu:random", count: 4, recover_after: 15s}
  - {at: 152s, action: crash, target: "sfu:random", count: 4}
  - {at: 167s, action: kill, target: "gateway:busiest", recover_after: 8s}
  - {at: 185s, action: isolate, target: "region:eu", recover_after: 45s}
