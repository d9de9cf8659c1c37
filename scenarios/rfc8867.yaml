# The test cases of RFC 8867, one link profile each, with 50 ms one-way delay and a 300 ms queue.
# A node has one controller for each downlink, so "n flows" is a downlink whose tiles demand n × 1.5 Mbps.
name: rfc8867
seed: 10
duration: 125s
cluster: {sfu_nodes: 2}
links:
  5.1-variable-capacity:
    rtt: 100ms
    down: &single-flow {steps: [[0s, 1Mbps], [40s, 2.5Mbps], [60s, 600kbps], [80s, 1Mbps]]}
    up: {rate: 8Mbps}
  5.1-uplink:
    rtt: 100ms
    down: {rate: 20Mbps}
    up: *single-flow
  5.2-two-flows:
    rtt: 100ms
    down: {steps: [[0s, 4Mbps], [25s, 2Mbps], [50s, 3.5Mbps], [75s, 1Mbps], [100s, 2Mbps]]}
    up: {rate: 8Mbps}
  5.3-congested-feedback:
    rtt: 100ms
    down: {steps: [[0s, 2Mbps], [20s, 1Mbps], [40s, 500kbps], [60s, 2Mbps]]}
    up: {steps: [[0s, 2Mbps], [35s, 800kbps], [70s, 2Mbps]]}
  5.4-three-flows:
    rtt: 100ms
    down: {rate: 3.5Mbps}
    up: {rate: 8Mbps}
  5.6-long-tcp-flow:
    rtt: 100ms
    down: {rate: 2Mbps, tcp_flow: {start: 0s}}
    up: {rate: 8Mbps}
rooms:
  - {name: case-5.1, count: 4, size: 2, links: 5.1-variable-capacity}
  - {name: case-5.1-uplink, count: 4, size: 2, links: 5.1-uplink}
  - {name: case-5.2, count: 2, size: 7, links: 5.2-two-flows}
  - {name: case-5.3, count: 4, size: 2, links: 5.3-congested-feedback}
  - {name: case-5.4, count: 1, size: 10, links: 5.4-three-flows, join: {start: 0s, over: 40s}}
  - {name: case-5.6, count: 4, size: 2, links: 5.6-long-tcp-flow, join: {start: 5s, over: 1s}}
