# The owner of a section without media restarts after its standby's grant has expired during an outage of the store.
seed: 520445
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0%, section_size: 1}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, spanning: 100%}
  - {name: fault0, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 1.73s, over: 1s}, stay: 0s, spanning: 0%}
  - {name: fault1, size: 4, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 590ms, over: 1s}, stay: [1500ms, 3s], without_fallback: 100%, spanning: 100%}
faults:
  - {at: 1.86s, action: drain, target: "store:random", count: 1, recover_after: 360ms}
  - {at: 3.51s, action: isolate, target: "zone:random", count: 1, recover_after: 10ms}
  - {at: 4.34s, action: isolate-inbound, target: "zone:random", count: 1, recover_after: 6.54s}
  - {at: 5.46s, action: crash, target: "region:eu", recover_after: 7.17s}
