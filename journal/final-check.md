# The final check from outside

By a model that wrote none of the product, apart from the fix below. The machine was shared, and its cores were saturated for most runs. Every run is listed.

## Promises

[The black-box check](black-box-check.md) lists those of the control plane. This check added the following to `test/blackbox`, with six alterations of a saved record that it must detect.

| Check | Promise | Source |
|---|---|---|
| audience view | At each version a client has exactly the members outside the audience, and itself. It reaches the right counts. | hosts.md |
| admission | `mustWait` holds a guest, also in an empty room | server-api.md |
| setting durability | The roster has the recorder exactly from a start to a stop. A refused start has no effect. | recording.md, hosts.md |
| recording notice | The files have no speech from before a start or after an enforced stop, nor of a waiting or blocked member | recording.md |
| recording content | In between they have the talker, or list a gap | recording.md |
| All, with `-regions` | The same holds when one of three regions is killed, paused or cut off | overview.md |

## Records

| Servers | Seed and faults | Confirmed joins and resumes | Violations |
|---|---|---|---|
| c6d48e06 | 4001, regions, 5 faults, starved cores | 1,610 | **6 repeated messages, [fixed](bugs/replayed-server-message.md).** 52 timeouts; the store took about 2 minutes to recover from a wipe. |
| 659d11b8, roughly | 4002, sections of 3, 9 faults | 2,268 | None |
| The same | 4003, regions, 44 faults | 9,112 | 6 by the checker, corrected in c4ae9538: a 404 that overlapped a first join, and recordings that failed with the loss of every copy |
| ac32721c | 5001, regions, 44 faults | 9,552 | 1 by the workload: a guest waited for a host that `wipe-everything` had ended |
| ac32721c | 5002, sections of 3, 44 faults | 7,655 | **1,248 from one wrong `no-recorder`**, and 11 by the checker |
| ac32721c | 5003, regions, sections of 4, 14 overlapping faults and losses | 3,066 | 1 join timed out, after 17 refusals for lack of CPU |
| ac32721c | 5004, 16 partitions, pauses and overlaps | 3,219 | **1 needless `reset`** |

On ac32721c no acknowledged join or leave was lost, and none of 831,680 due deliveries was missing without a permitted gap.

**Open in the product.** Both were found after the code freeze, have no test, and their causes come from reading the code.

- In `isolate-holders`, a host's `start-recording` got `no-recorder` 0.3 s after the recorder's join had been posted, and the room was recorded for 3 minutes. The timeout in `startRecording` answers `unavailable` only while that join is uncommitted, and not for a committed recorder without a connection.
- A member got `reset`, with a correct roster, 2 s after its join was confirmed. The owner had changed just after that confirmation, so the new one probably still had the member's `MaxRosterVersion`.

**False alarms of the harness,** [corrected since](replaced-tests-black-box.md).

- The workload waits for an admission although the host has ended.
- What a stale-attempt probe receives provisionally counts as its session's second delivery (9 violations).
- A 404 after an unseen leave of the recorder empties the last known roster (2 violations).

## Reproduction scripts

All 127 were started on ac32721c, with [the patch](repro-scripts.patch), about ten at a time. 115 passed at the first run, 10 more at a second, and 2 fail.

| Script | First run | Second run, with more free CPU |
|---|---|---|
| `field/22` | 3.1 to 3.9 layer switches a minute, against 3 | Not repeated: it is a simulation, and a known issue. **Fails.** |
| `field/34` | A still screen fell from 1080p to 540p once | The same. **Fails**, and the cause was not traced. |
| `field/44`, `45`, `47`, `74` | No result within 170 s | Pass |
| `field/19`, `50` | A late picture; 4% of the audio concealed | Pass |
| `field/69`, `media/03`, `roster/43` | The control, a precondition or the generator failed | Pass |
| `load/olddisk` | A join just after a wipe got `token-expired`, as documented. The roster was intact. | Passes; it depends on timing. |

An earlier, partial pass on c6d48e06 and c4ae9538 failed only `field/22`, and `connectors/05` on shared cores.

## Documented commands

On clean clones of 9494edba and 55fc9e4d, a script took the commands from the documents and drove Chromium. It covered the README's `dev`, the guide with its crash, the echobot's join, the recording commands and the example application.
Outside the checkout it used the installed binary, the packed SDK through `tsc --strict` and esbuild, and the Go example as a module. Everything worked on 55fc9e4d.

The example's page once lacked its form in a browser that had loaded the guide's page from the same port, probably through a 304. The guide now uses another port.

## Fuzzing

Each ran for 60 s on one worker, shortly before c4ae9538, and none failed: `FuzzManifest` (66,446 inputs) and `FuzzFrames` (5,105), both new, `FuzzHandlePacket` with a report of silence (471,533), `FuzzDecodeServerMessage` (469,441), `FuzzVerifyAccessToken` (180,679) and `FuzzHandleMessage` (7,500).
`FuzzHostMessages` (228) and the scenarios' `FuzzParse` (4) ran too few inputs to count.

## Not checked

- Records and scripts on any commit after ac32721c, including the two changes to cached keyframes.
- Video, and promises 2 to 4, in the records. Only the scripts cover them.
- Delay between regions in the records: this kernel has no `netem`.
- Under faults: the JavaScript SDK's fix, a crash or full disk of the recorder, `GET audience`, and invitations.
- `.ci/run`, the installation steps of operations.md, the webhook snippet outside the example, the `CONTROL=1` variants, and `roster/random-faults` and `roster/load-faults`.
