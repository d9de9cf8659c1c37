# failover: participant 1 (early-0.1, clean) at 6.960s: after partition of node 11.0.0.4:10000, which served another member, audio resumed at 8.302s and a rejoin came at 8.349s: the clock ran for 1.342s, over the limit of 1s; participants [0] were speaking
seed: 820057
duration: 53s
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 20ms, eu-in: 60ms, us-in: 70ms}, region_loss: 0.2%, data_bytes_per_second: 10000}
links:
  clean: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
  lossy: {rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 5%], burst_length: 2, down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, size: 3, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {over: 1s}, spanning: 100%, signalling: {message_interval: [100ms, 300ms], message_bytes: 20, requests: [{at: 6.9s, operation: mute, member: 1}]}}
  - {name: fault0, size: 2, cameras: 1, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 2.55s, over: 1s}, stay: 0s, without_fallback: 50%, spanning: 100%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, requests: [{at: 8.82s, operation: end, member: 1}]}}
  - {name: fault1, size: 4, cameras: 0, speaker_turn: [2s, 6s], links: {clean: 3, lossy: 1}, join: {start: 4.12s, over: 1s}, stay: 0s, without_fallback: 100%, spanning: 0%, signalling: {message_interval: [300ms, 2s], message_bytes: 20, resume_interval: [3s, 15s], requests: [{at: 8.12s, operation: remove, member: 1}]}}
faults:
  - {at: 3.29s, action: kill, target: "sfu:busiest", count: 1, recover_after: 4.33s}
  - {at: 4.25s, action: throttle, target: "sfu:standby-of-busiest", count: 1, recover_after: 50ms}
  - {at: 6.06s, action: isolate-peers, target: "region:eu", recover_after: 1.48s}
  - {at: 6.96s, action: partition, target: "sfu:busiest", count: 2, recover_after: 8.83s}
