# Like tail.yaml, with other values, combined difficulties and a crash. Use it only to report results: a parameter
# that is tuned on it no longer shows how the product does on unknown links.
name: tail-held-out
seed: 52
duration: 180s
cluster: {sfu_nodes: 3}
links:
  good: {rtt: [15ms, 70ms], down: {rate: 25Mbps}, up: {rate: 6Mbps}}
  screen-vp9: &mobile
    rtt: [45ms, 150ms]
    jitter: 18ms
    loss: [1%, 5%]
    burst_length: 2.5
    queue: 400ms
    down: &down {swing: {min: 400kbps, max: 7Mbps, every: [3s, 11s]}}
    up: &up {swing: {min: 350kbps, max: 3Mbps, every: [3s, 11s]}}
  screen-speaker-view: *mobile
  one-to-one: *mobile
  distant: {rtt: [210ms, 280ms], jitter: 6ms, loss: [0%, 4%], queue: 250ms, down: *down, up: *up}
  lossy-jitter: {rtt: [30ms, 100ms], jitter: 60ms, loss: [0%, 3%], down: {rate: [2Mbps, 12Mbps]}, up: {rate: [1Mbps, 5Mbps]}}
  policer-screen: {rtt: [30ms, 130ms], loss: 1%, down: {rate: [700kbps, 3Mbps], policer: 60ms}, up: {rate: [500kbps, 1500kbps], policer: 200ms}}
  tcp-both-ways:
    rtt: [30ms, 110ms]
    queue: 220ms
    down: {rate: [3Mbps, 12Mbps], tcp_flow: {start: 25s, stop: 95s}}
    up: {rate: [1200kbps, 3Mbps], tcp_flow: {start: 70s, stop: 160s}}
  satellite:
    rtt: [35ms, 110ms]
    jitter: 25ms
    loss: [0%, 2%]
    down: {steps: [[0s, 6Mbps], [14700ms, 0kbps], [15s, 15Mbps], [29900ms, 0kbps], [30s, 2Mbps], [44300ms, 0kbps]], repeat: 45s}
    up: {steps: [[0s, 2Mbps], [14700ms, 0kbps], [15s, 4Mbps], [29900ms, 0kbps], [30s, 800kbps], [44300ms, 0kbps]], repeat: 45s}
rooms:
  - {name: screen-vp9, count: 5, size: &sizes {2: 3, 3: 3, 5: 2, 9: 1}, screen_shares: 1, codec: vp9-svc, links: {good: 3, screen-vp9: 2}}
  - {name: screen-speaker-view, count: 5, size: *sizes, screen_shares: 1, view: speaker, links: {good: 3, screen-speaker-view: 2}}
  - {name: one-to-one, count: 6, size: 2, links: {good: 1, one-to-one: 1}}
  - {name: distant, count: 5, size: *sizes, links: {good: 3, distant: 2}}
  - {name: lossy-jitter, count: 5, size: *sizes, links: {good: 3, lossy-jitter: 2}}
  - {name: policer-screen, count: 5, size: *sizes, screen_shares: 1, links: {good: 3, policer-screen: 2}}
  - {name: tcp-both-ways, count: 5, size: *sizes, links: {good: 3, tcp-both-ways: 2}}
  - {name: satellite, count: 5, size: *sizes, links: {good: 3, satellite: 2}}
faults:
  - {at: 100s, action: kill, target: "sfu:random", recover_after: 15s}
