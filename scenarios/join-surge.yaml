# 20,000 joins in ten seconds, without media, while the store's leader dies.
name: join-surge
seed: 11
duration: 20s
cluster: {sfu_nodes: 8, gateways: 4, node_max_participants: 20000}
links:
  local: {rtt: 1ms, down: {rate: 100Mbps}, up: {rate: 100Mbps}}
rooms:
  - name: on-the-hour
    count: 3400
    size: {2: 26, 3: 15, 4: 13, 5: 10, 6: 9, 8: 11, 12: 9, 18: 5, 30: 2}
    signalling_only: true
    links: {local: 100}
    join: {start: 1s, over: 10s}
faults:
  - {at: 6s, action: kill, target: "store:leader"}
