# After a wipe of the store, a rejoin waits for the paused node that has the only copy of the room.
cluster: {sfu_nodes: 3, zones: 3}
links:
  good: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: idle, count: 2, size: 2, cameras: 0, links: good, join: {over: 1s}}
  - {name: churn, count: 2, size: 3, cameras: 0, links: good, join: {over: 1s}, stay: [1s, 5s], replace: true}
  - {name: ended, count: 3, size: 1, cameras: 0, links: good, join: {over: 1s}, stay: 1s}
duration: 26s
faults:
  - {at: 10s, action: wipe, target: "store:all", recover_after: 2s}
  - {at: 11s, action: kill, target: "sfu:busiest", count: 2, recover_after: 700ms}
  - {at: 13s, action: pause, target: "sfu:busiest", recover_after: 6s}
