# Calls and roster churn for faults that you inject into an existing cluster. See docs/testing.md.
name: churn
seed: 31
duration: 200s
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  weak:
    rtt: [60ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    burst_length: 2
    down: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
    up: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
rooms:
  - {name: steady, count: 30, size: {2: 40, 5: 40, 16: 20}, cameras: 3, links: {good: 67, weak: 33}}
  - {name: churn, count: 30, size: {3: 60, 10: 40}, cameras: 2, links: {good: 67, weak: 33}, stay: [10s, 60s], replace: true}
  - {name: roster, count: 60, size: {3: 60, 10: 40}, signalling_only: true, links: {good: 67, weak: 33}, stay: [1s, 10s], replace: true}
