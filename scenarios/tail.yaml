# The calls and links that peak.yaml lacks, one link profile each. The estimators were tuned on these profiles.
name: tail
seed: 51
duration: 180s
cluster: {sfu_nodes: 3}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  screen-share: &weak
    rtt: [60ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    burst_length: 2
    down: &swing {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
    up: *swing
  speaker-view: *weak
  one-to-one: *weak
  distant: {rtt: [200ms, 300ms], jitter: 10ms, loss: [1%, 6%], burst_length: 2, down: *swing, up: *swing}
  high-jitter: {rtt: [40ms, 120ms], jitter: 80ms, down: {rate: [3Mbps, 20Mbps]}, up: {rate: [2Mbps, 8Mbps]}}
  policer:
    rtt: [60ms, 160ms]
    loss: 2%
    down: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}, policer: 100ms}
    up: {rate: [400kbps, 2Mbps], policer: 100ms}
  tcp-download: {rtt: [40ms, 140ms], down: {rate: [2Mbps, 8Mbps], tcp_flow: &flow {start: 40s, stop: 130s}}, up: {rate: 8Mbps}}
  tcp-upload: {rtt: [40ms, 140ms], down: {rate: 10Mbps}, up: {rate: [1Mbps, 4Mbps], tcp_flow: *flow}}
  satellite:
    rtt: [40ms, 90ms]
    jitter: 15ms
    loss: 1%
    down: {steps: [[0s, 12Mbps], [14800ms, 0kbps], [15s, 4Mbps], [29600ms, 0kbps]], repeat: 30s}
    up: {steps: [[0s, 3Mbps], [14800ms, 0kbps], [15s, 1500kbps], [29600ms, 0kbps]], repeat: 30s}
  thin-uplink:
    rtt: [60ms, 160ms]
    jitter: 10ms
    loss: [1%, 5%]
    down: {rate: 5Mbps}
    up: {swing: {min: 150kbps, max: 700kbps, every: [2s, 8s]}}
rooms:
  - {name: screen-share, count: 4, size: &sizes {2: 2, 4: 1, 7: 1}, screen_shares: 1, links: {good: 1, screen-share: 1}}
  - {name: speaker-view, count: 4, size: *sizes, view: speaker, links: {good: 1, speaker-view: 1}}
  - {name: one-to-one, count: 6, size: 2, links: {good: 1, one-to-one: 2}}
  - {name: distant, count: 4, size: *sizes, links: {good: 1, distant: 1}}
  - {name: high-jitter, count: 4, size: *sizes, links: {good: 1, high-jitter: 1}}
  - {name: policer, count: 4, size: *sizes, links: {good: 1, policer: 1}}
  - {name: tcp-download, count: 4, size: *sizes, links: {good: 1, tcp-download: 1}}
  - {name: tcp-upload, count: 4, size: *sizes, links: {good: 1, tcp-upload: 1}}
  - {name: satellite, count: 4, size: *sizes, links: {good: 1, satellite: 1}}
  - {name: thin-uplink, count: 4, size: *sizes, links: {good: 1, thin-uplink: 1}}
