# Downlinks that mislead a bandwidth estimator, one link profile each.
name: difficult-links
seed: 11
duration: 120s
cluster: {sfu_nodes: 2}
links:
  deep-buffer:
    rtt: [60ms, 160ms]
    queue: 3s
    down: {swing: &swing {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
    up: &uplink {rate: 8Mbps}
  shallow-buffer: {rtt: [60ms, 160ms], queue: 20ms, down: {swing: *swing}, up: *uplink}
  policer: {rtt: [60ms, 160ms], down: {rate: [500kbps, 2Mbps], policer: 100ms}, up: *uplink}
  swinging-policer: {rtt: [60ms, 160ms], loss: 2%, down: {swing: *swing, policer: 100ms}, up: *uplink}
  reordering: {rtt: [60ms, 160ms], jitter: 10ms, reorder: 10%, down: {swing: *swing}, up: *uplink}
  high-jitter: {rtt: [60ms, 160ms], jitter: 50ms, down: {swing: *swing}, up: *uplink}
  long-loss-bursts: {rtt: [60ms, 160ms], loss: 5%, burst_length: 8, down: {swing: *swing}, up: *uplink}
  competing-tcp: {rtt: [60ms, 160ms], down: {rate: 3Mbps, tcp_flow: {start: 30s, stop: 90s}}, up: *uplink}
rooms:
  - {name: deep-buffer, count: 3, size: 6, links: deep-buffer}
  - {name: shallow-buffer, count: 3, size: 6, links: shallow-buffer}
  - {name: policer, count: 3, size: 6, links: policer}
  - {name: swinging-policer, count: 3, size: 6, links: swinging-policer}
  - {name: reordering, count: 3, size: 6, links: reordering}
  - {name: high-jitter, count: 3, size: 6, links: high-jitter}
  - {name: long-loss-bursts, count: 3, size: 6, links: long-loss-bursts}
  - {name: competing-tcp, count: 3, size: 6, links: competing-tcp}
