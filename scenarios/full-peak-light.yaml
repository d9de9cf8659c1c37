# full-peak.yaml for machines that carry about 20,000 packets a second: the same head count, with audio in every
# room and one 180p camera in a quarter of them. The all-hands start first. See docs/results.md.
name: full-peak-light
seed: 42
duration: 240s
cluster: {sfu_nodes: 400}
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
    join: {start: 0s, over: 80s}
  - name: early-video
    count: 2150
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 1
    max_tile_height: 180
    links: {good: 67, weak: 33}
    join: {start: 20s, over: 70s}
  - name: early-audio
    count: 6450
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 0
    links: {good: 67, weak: 33}
    join: {start: 20s, over: 70s}
  - name: on-the-hour-video
    count: 850
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 1
    max_tile_height: 180
    links: {good: 67, weak: 33}
    join: {start: 100s, over: 10s}
  - name: on-the-hour-audio
    count: 2550
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    cameras: 0
    links: {good: 67, weak: 33}
    join: {start: 100s, over: 10s}
faults:
  - {at: 105s, action: kill, target: "sfu:random"}
  - {at: 140s, action: kill, target: "sfu:busiest", recover_after: 20s}
  - {at: 165s, action: kill, target: "store:leader", recover_after: 20s}
  - {at: 165s, action: isolate, target: "sfu:random", count: 4, recover_after: 15s}
  - {at: 200s, action: kill, target: "gateway:busiest"}
