# A speaker's round trip delays its move, so the listeners' notice is cancelled after an audio gap of over 1 s.
seed: 1
duration: 24s
cluster: {sfu_nodes: 3}
links:
  clean: {rtt: 40ms, down: {rate: 700kbps}, up: {rate: 500kbps}}
  slow: {rtt: 800ms, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: call, count: 4, size: 2, cameras: 0, speaker_turn: [15s, 20s], links: {clean: 1, slow: 1}, join: {over: 1s}}
faults:
  - {at: 10s, action: pause, target: "sfu:busiest", recover_after: 3s}
