# One room of 3,000 with 8 cameras, on nodes of 2 cores.
name: town-hall
seed: 17
duration: 50s
cluster: {sfu_nodes: 21, zones: 3, node_cores: 2, node_egress: 1Gbps}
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
  - {name: town-hall, size: 3000, cameras: 8, view: speaker, links: {good: 67, weak: 33}, join: {start: 0s, over: 20s}}
faults:
  - {at: 35s, action: kill, target: "sfu:busiest", recover_after: 5s}
