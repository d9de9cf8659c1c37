# Review as a new user

A reviewer who wrote none of the code used the product from its documents, and ran scenarios that nobody had tuned for.

## Defects found and fixed

| Finding | How it showed | Fix |
|---|---|---|
| `admin drain NAME` emptied an arbitrary node | Three nodes on one host share the default name | An ambiguous name is refused, with the addresses |
| `restore` on a running cluster moved every room | It rewrote equal keys, so each owner failed its next comparison | Equal keys are skipped |
| The Go SDK refused 11 KB of markup, under a limit of 32 KiB | JSON escaped `<` to six bytes | Messages are encoded without HTML escapes |
| `dev` printed no address that `admin rooms` shows, so the owner's process ID could not be found | It printed the media address | It prints the cluster address |
| A takeover during a client's own outage cost it a rejoin | See below | `moveTimeout` from 2 s to 10 s |

The new owner replaced the session of any client that had not moved within 2 s. That is too late for the 1 s promise, which the
client's watchdog keeps, and too early for a link that is out for 3 s. The speaker then paid a handshake after its link had returned, and its
listeners missed the promise. Of 200 random scenarios with harsh links, 8 broke promise 3; this change alone repaired 4 (seeds unchanged, same build).
In 1,500 schedules of `steadycall search` it took the failures from 18 to 17, and added none.

## Installation

`dev` held a Chromium call through SIGKILL of the owner, both from `go install` of a local git URL and from the unpacked Linux release archive.

## Fuzzing

At 040fa74, each of the 27 targets ran for 10 minutes on one worker of a saturated machine, with no finding. Most reached 1 to 8 million
executions. Three are thinly covered: `forwarder.FuzzUplink` (8,646), `gateway.FuzzHandleMessage` (75,585) and `config.FuzzApplyFile` (357,410).

## Found and not fixed

These are from before the last changes to the media code.

| Case | Result |
|---|---|
| 500 random scenarios: outages, up to 10% loss and reordering, up to 300 ms RTT, three faults each | Promises 1, 2, 4 and 5 held in all. Promise 3 broke in 28, and in 23 with the longer `moveTimeout`: mostly video, with an owed tile still paused or a screen's keyframe on a weak link. |
| The owner hangs, and speaker and listener both have 500 to 700 ms RTT | Audio returns after 1.01 to 1.07 s, with no rejoin. |
| `wipe` or `rollback` of `store:all` | Acknowledged joins are lost, as they must be. `load` reports the violations; `sim` stops with an error. |
| A constant 600 kbps link and a screen share | 27% stall, nearly all from cameras that are owed and paused. |
| The same link with `vp9-svc` | Quality 47%, where VP8 has 84%. |
| 80 ms of jitter on 20 Mbps | The estimate is 93% too low, and quality is 67%. |
