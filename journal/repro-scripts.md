# The reproduction scripts on the rebuilt control plane

## All 127 scripts

They ran unchanged against a844f4a3, three at a time on four cores that tests and `test/blackbox` also used. The five that need free CPU ran only later, alone, against f3bee7e9.

| Directory | Scripts | Pass unchanged at the first run | Pass with free cores | Pass once adapted | Fail |
|---|---|---|---|---|---|
| `clients` | 12 | 12 | | | |
| `connectors` | 6 | 6 | | | |
| `field` | 27 | 23 | 1 | | 3 |
| `load` | 6 | 5 | | 1 | |
| `media` | 15 | 15 | | | |
| `operator` | 10 | 8 | | 2 | |
| `review` | 8 | 7 | 1 | | |
| `roster` | 43 | 41 | | 2 | |
| All | 127 | 117 | 2 | 5 | 3 |

| Script | First run | Outcome |
|---|---|---|
| `field/22` | 3.0 to 5.2 layer switches a minute at four rates, against 3 | **Fails.** A known issue of the fallback stream, in simulation. |
| `field/61` | Picture-in-picture in a shadow root gets no frame in a hidden tab | Since fixed, and passes. The document names the shadow host as its `pictureInPictureElement`, so the SDK now asks the element's root, and listens on the element. |
| `field/63` | A `Room` in Vue's `ref()` throws | Since fixed, and passes. Vue's proxy has no private fields. Vue wraps no object with its own `Symbol.toStringTag`, which rooms, participants and tracks now have. |
| `field/34` | The screen fell from 1080p to 540p once | Passes on free cores, at f3bee7e9. The cause was not traced. |
| `review/01` | 2 unplanned takeovers | The same |
| `load/olddisk`, `operator/01`, `roster/08` | Their tokens have no `iat` | Pass with it |
| `roster/02` | It needs 200 for a client that sends no `applied` | Passes with `applied` |
| `operator/03` | It did not build, since the copy had no Git history. It also mixes releases. | Passes as adapted below |

[repro-scripts.patch](repro-scripts.patch) has the adaptations; apply it to a copy of the directory with `patch -p1`. The adapted scripts ran against ac2cebd7. `roster/33` is adapted too, since it needs `store.expects_data`.
Its unchanged pass is no evidence: its token is undated, and a844f4a3 [admitted such a join](bugs/waiting-join-keeps-void-token.md).
So `connectors` and `roster/01` to `33` ran again with the patch, against b12d5b52, which has the tombstones and message mirrors. All 37 pass.

Not run: the `CONTROL=1` variants, the unnumbered scenarios of `operator/lib`, and the harnesses `roster/random-faults` and `roster/load-faults`, whose job the [black-box check](black-box-check.md) has taken, at a smaller load.

## The first 67 scripts

The 67 scripts of `shared/repro/{connectors,review,roster,operator}` ran against d2a2e198, with `shared/repro/run`.
Each had 2 cores, except `roster/60`, which needs 4. Other scripts, builds and a browser benchmark often used the same cores.

| Directory | Scripts | Pass at the first run | Pass with more free CPU | Pass once adapted |
|---|---|---|---|---|
| `connectors` | 6 | 5 | 1 | 0 |
| `review` | 8 | 7 | 1 | 0 |
| `roster` | 43 | 36 | 4 | 3 |
| `operator` | 10 | 8 | 0 | 2 |

Not run: `clients`, `field`, `media`, `load`, `roster/random-faults`, `roster/load-faults`, the unnumbered scenarios of `operator/lib`, and every `CONTROL=1` variant.

### One product bug

`operator/03` upgrades one store member beside members of d7828ec, which the documents now forbid. The old leader's admission has no member ID,
and etcd panicked with `cannot use none as id`. Since 59fc2859 the member waits, and its reason says to upgrade all members together
(`TestPollRefusesAMemberOfAnIncompatibleRelease`; also seen with the real d7828ec).

### Scripts that assert a behaviour which the design changes

In a copy of the directory, every harness mints `iat`. The protocol client of `roster/lib` sends `applied`, and ignores the token of a provisional `joined`.
`sendFirstMessage` reads past a provisional `joined`, for up to 15 s.

| Script | As it stands | Adaptation | Result |
|---|---|---|---|
| `roster/02` | `POST remove` answers 202, since the removed client sends no `applied` | Only the client. It still requires 200, and fails if the removed member gets a confirmed `joined`. | Passes |
| `roster/08`, `operator/01` | An undated token gets `token-expired` after the restore | Only `iat` | Both pass |
| `roster/33` | The roster survives, but the newcomer's join ends with a fatal error. Her token is undated; the script does not print the code. | `iat`, and `store.expects_data` on the restarted gateways and node. It waits only for the stores to be ready. | Passes, with the same assertion |
| `operator/03` | It mixes releases, so the first restarted process is not ready. Stopped there. | All processes but one node are upgraded together. That node then starts as d7828ec. It must hold no room, a gateway must log its mesh version, and every join and leave must succeed. | Passes |

The adapted `roster/{02,05,06,08,13,33,61}` also pass at 59fc2859, after further package moves.

### Scripts that lacked CPU

The scripts were not changed. Every run is listed.

| Script | On contended cores | With more free CPU |
|---|---|---|
| `review/02` | 445 takeovers before the trigger, 178 after it | None on 4 cores, and none on 2 free ones. 59a92dc7 has none on 2 free cores either. |
| `connectors/05` | 19,234 of 28,800 deliveries had not arrived after 40 s | All arrive in 31 s on 2 cores, which are saturated. 59a92dc7 takes 29 s. |
| `roster/41`, `roster/49` | "The load generator fell behind" | Both pass on 4 cores |
| `roster/43` | The same, by up to 4 s, with 428 rejoins, some of which never ended | Passes on 4 cores, with 21 rejoins |
| `roster/47` | 156 refusals on 2 cores, and 33 on 3, with the emulated links up to 770 ms late | No refusal on 5 cores |

59a92dc7 was not run on contended cores, so it is unknown whether it degrades less there. `review/02` now also loads the store:
its three members used about 0.8 of the cluster's 1.7 cores.
