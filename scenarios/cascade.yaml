# Small virtual machines with 180 light sessions each and little spare CPU. A failure must not spread to the nodes that
# inherit its calls.
name: cascade
seed: 21
duration: 60s
cluster: {sfu_nodes: 12, gateways: 4, zones: 3, node_cores: 1.4, machine: small-vm}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: meetings, count: 350, size: {2: 30, 4: 30, 8: 30, 18: 10}, cameras: 0, links: good, join: {over: 20s}}
faults:
  - {at: 26s, action: pause, target: "sfu:busiest", recover_after: 3s}
  - {at: 34s, action: throttle, target: "sfu:busiest", recover_after: 3s}
  - {at: 42s, action: kill, target: "sfu:busiest", count: 2, recover_after: 3s}
