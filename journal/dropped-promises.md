# Promises that the shorter manual had dropped

The manual of 0ebace08 lost sentences of 59a92dc7 without notice. An independent tester (a model) tried most of them on real processes at 610f9f27. Each check ran once, unless a count is given. Those that held are in the manual again.

| Promise | Evidence |
|---|---|
| Webhooks come at least once and in order, and wait at most 1 s for other rooms. | 120 rooms had every event after outages of the receiver of up to 14 minutes, with crashes and wipes. Beside 200 hanging rooms the longest wait was 227 ms. The limit of an hour was not tried. |
| No process starts beside another at its cluster address. | Both roles exit within 0.3 s. |
| `restore` refuses a damaged file and a used store. A later mute stays. | 8 of 8 files of both releases; 2 of 2 stores; four kinds of mute, in Go only |
| A store member checks what it serves, and fails `/healthz` on a hung disk. | An altered byte was found after 0.1 to 24 s, and none of 59 reads was wrong. The check failed after 30.4 s. |
| RTP packets fit an MTU of 1,280. | None of 13,760 datagrams to Chromium was larger. FEC, H.264 and VP9 were not tried. |
| `unavailable` comes after 4 or 8 s. A cancelled join gets `left` for 10 minutes. | 5.0 and 9.0 s, so the manual says "about". `left` after 9 min 45 s. |
| TLS 1.3; session keys stay in memory. | Five ports refuse TLS 1.2. A backup has no key. |
| Unknown variables, expired certificates and unknown API parameters are refused. | 2, 2 and 6 cases |
| A browser never mixes releases. Calls move to a new token key. | Two pages ran through the upgrade. A reload after the old key's removal is refused, which the manual now says. |
| The Go SDK leaves a blocked port, and needs no cgo. Tab reaches every control. | 3.1 to 3.7 s in 6 runs; 7 views in both browsers (another tester) |
| Zones can be 250 ms apart. | In `sim`, on three seeds, the longest audio gap after a hang was 582 ms. |
| Rooms leave 25% loss or a wrong MTU. | In `sim` after 2.4 s; `TestRoomLeavesNodeThatLosesLargePackets` allows 3 s. |
| The limiter's 108.5%, and one keyframe request in 1.3 s | Read in the code |

The other differences from 59a92dc7 were changes of the design, which the manual states in their present form.
