# A standby's read of the store returns after its last replica of that owner has closed.
seed: 400460601
duration: 33s
cluster: {regions: {us: 2, eu: 2, in: 1}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}, region_loss: 0%, section_size: 2, node_cores: 0.3, machine: small-vm}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
  varying: {rtt: [60ms, 160ms], loss: [0%, 2%], down: {swing: {min: 300kbps, max: 1500kbps, every: [2s, 6s]}}, up: {swing: {min: 300kbps, max: 1Mbps, every: [2s, 6s]}}}
rooms:
  - {name: early, size: 6, cameras: 1, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {over: 1s}, without_fallback: 100%, spanning: 100%}
  - {name: fault0, size: 2, cameras: 0, screen_shares: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1, varying: 1}, join: {start: 990ms, over: 1s}, stay: [1500ms, 3s], without_fallback: 50%, spanning: 0%}
faults:
  - {at: 3.41s, action: rollback, target: "store:all", count: 1, recover_after: 1.18s}
  - {at: 3.77s, action: crash, target: "store:all", count: 1, recover_after: 560ms}
  - {at: 4s, action: crash, target: "gateway:busiest", count: 1, recover_after: 5.59s}
  - {at: 4.05s, action: crash, target: "sfu:busiest", count: 1, recover_after: 5.4s}
  - {at: 4.88s, action: isolate-clients-outbound, target: "sfu:standby-of-busiest", count: 2, recover_after: 8.23s}
