# Links and meetings that differ from those of peak.yaml. Use this file only to report results: a parameter that is
# tuned on it no longer shows how the product does on links that nobody has seen.
# Each group of rooms has its own weak link profile, so that the report has one row for each case.
name: held-out
seed: 41
duration: 120s
cluster: {sfu_nodes: 3}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  short-queue:
    rtt: [40ms, 140ms]
    jitter: 5ms
    loss: [1%, 6%]
    burst_length: 1.5
    queue: 150ms
    down: {swing: {min: 350kbps, max: 6Mbps, every: [1s, 6s]}}
    up: {swing: {min: 400kbps, max: 4Mbps, every: [3s, 9s]}}
  medium-queue:
    rtt: [70ms, 190ms]
    jitter: 15ms
    loss: [2%, 7%]
    burst_length: 3
    queue: 500ms
    down: {swing: {min: 300kbps, max: 3Mbps, every: [3s, 12s]}}
    up: {swing: {min: 300kbps, max: 3Mbps, every: [3s, 12s]}}
  long-queue:
    rtt: [50ms, 150ms]
    jitter: 20ms
    loss: [0%, 5%]
    burst_length: 2
    queue: 900ms
    down: {swing: {min: 400kbps, max: 8Mbps, every: [2s, 10s]}}
    up: {swing: {min: 350kbps, max: 5Mbps, every: [2s, 10s]}}
  thin-uplink:
    rtt: [60ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    burst_length: 2
    down: {swing: {min: 800kbps, max: 6Mbps, every: [2s, 8s]}}
    up: {swing: {min: 300kbps, max: 700kbps, every: [2s, 8s]}}
  screen-share: &weak
    rtt: [50ms, 170ms]
    jitter: 12ms
    loss: [2%, 8%]
    burst_length: 2
    queue: 350ms
    down: {swing: {min: 320kbps, max: 4500kbps, every: [2s, 9s]}}
    up: {swing: {min: 320kbps, max: 4500kbps, every: [2s, 9s]}}
  vp9: *weak
  speaker-view: *weak
  quick-speakers: *weak
  churn: *weak
rooms:
  - {name: short-queue, count: 8, size: &sizes {3: 30, 5: 30, 8: 25, 14: 15}, links: {good: 50, short-queue: 50}}
  - {name: medium-queue, count: 8, size: *sizes, links: {good: 50, medium-queue: 50}}
  - {name: long-queue, count: 8, size: *sizes, links: {good: 50, long-queue: 50}}
  - {name: thin-uplink, count: 8, size: *sizes, links: {good: 50, thin-uplink: 50}}
  - {name: screen-share, count: 8, size: *sizes, screen_shares: 1, links: {good: 50, screen-share: 50}}
  - {name: vp9, count: 8, size: *sizes, codec: vp9-svc, links: {good: 50, vp9: 50}}
  - {name: speaker-view, count: 8, size: *sizes, view: speaker, links: {good: 50, speaker-view: 50}}
  - name: quick-speakers
    count: 8
    size: *sizes
    view: speaker
    speaker_turn: [1s, 3s]
    links: {good: 50, quick-speakers: 50}
  - {name: churn, count: 8, size: *sizes, stay: [15s, 70s], replace: true, links: {good: 50, churn: 50}}
