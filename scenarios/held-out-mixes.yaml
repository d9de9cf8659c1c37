# Like held-out.yaml, only for reporting results. Its cases combine several difficulties, and a node crashes.
name: held-out-mixes
seed: 43
duration: 120s
cluster: {sfu_nodes: 3}
links:
  good: {rtt: [15ms, 70ms], down: {rate: 25Mbps}, up: {rate: 6Mbps}}
  queue-200:
    rtt: [50ms, 150ms]
    jitter: 8ms
    loss: [1%, 7%]
    burst_length: 2.5
    queue: 200ms
    down: &swing {swing: {min: 330kbps, max: 4Mbps, every: [2s, 10s]}}
    up: *swing
  queue-650:
    rtt: [45ms, 170ms]
    jitter: 14ms
    loss: [1%, 6%]
    burst_length: 2
    queue: 650ms
    down: *swing
    up: *swing
  thin-uplink-screen:
    rtt: [50ms, 140ms]
    jitter: 6ms
    loss: [1%, 5%]
    queue: 400ms
    down: {swing: {min: 600kbps, max: 8Mbps, every: [3s, 10s]}}
    up: {rate: [350kbps, 900kbps]}
  screen-vp9: &weak
    rtt: [55ms, 165ms]
    jitter: 9ms
    loss: [2%, 7%]
    burst_length: 1.8
    queue: 420ms
    down: {swing: {min: 310kbps, max: 5500kbps, every: [3s, 8s]}}
    up: {swing: {min: 360kbps, max: 3500kbps, every: [3s, 8s]}}
  quick-speakers-vp9: *weak
  speaker-view-churn: *weak
  screen-churn: *weak
rooms:
  - {name: queue-200, count: 8, size: &sizes {2: 20, 4: 30, 6: 25, 10: 25}, links: {good: 60, queue-200: 40}}
  - {name: queue-650, count: 8, size: *sizes, links: {good: 60, queue-650: 40}}
  - {name: thin-uplink-screen, count: 8, size: *sizes, screen_shares: 1, links: {good: 40, thin-uplink-screen: 60}}
  - {name: screen-vp9, count: 8, size: *sizes, screen_shares: 1, codec: vp9-svc, links: {good: 60, screen-vp9: 40}}
  - name: quick-speakers-vp9
    count: 8
    size: *sizes
    codec: vp9-svc
    view: speaker
    speaker_turn: [800ms, 2500ms]
    links: {good: 60, quick-speakers-vp9: 40}
  - name: speaker-view-churn
    count: 8
    size: *sizes
    view: speaker
    stay: [25s, 90s]
    replace: true
    links: {good: 60, speaker-view-churn: 40}
  - name: screen-churn
    count: 8
    size: *sizes
    cameras: 70%
    screen_shares: 1
    stay: [25s, 90s]
    replace: true
    links: {good: 60, screen-churn: 40}
faults:
  - {at: 70s, action: kill, target: "sfu:random", recover_after: 15s}
