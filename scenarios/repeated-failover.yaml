# The busiest node hangs every five seconds, to collect over a thousand failover gaps cheaply.
name: repeated-failover
seed: 8
duration: 75s
cluster: {sfu_nodes: 3}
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
  - {name: meetings, count: 30, size: {2: 40, 3: 20, 5: 40}, links: {good: 67, weak: 33}, join: {over: 2s}}
faults:
  - {at: 8013ms, action: pause, target: "sfu:busiest", recover_after: 2s, every: 5017ms}
