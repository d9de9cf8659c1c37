# Twenty minutes with churn and no fault, on a cluster that is full: any takeover is spurious.
name: steady
seed: 12
duration: 20m
cluster: {sfu_nodes: 4, node_max_participants: 100}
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
  - {name: meetings, count: 64, size: 5, links: {good: 67, weak: 33}, join: {start: 0s, over: 20s}, stay: [2m, 10m], replace: true}
