# A leave is late while the rooms exceed the budget for messages (partly open)

**Found by** the fault search, as a failure to converge.

**Trace.** Seed 4200210 of `search --requests` and seed 4200300 with `--extended` each have a budget of 10 KB a second, and members who send 3,000 bytes every 100 to 300 ms and then leave. The second needs no server fault. Their `Leave` waits for echoes that the budget cannot give before the run ends. That was the only failure among seeds 4200000 to 4200599 of `search --requests`.
Seeds 4200270 and, with `--extended`, 4200020 were listed too. They pass now, and also at commit 7cbba508, which listed them. So they could not be traced. Seed 1229 with `--extended` passes too.

**Fixed part.** A client that gave up waiting still stayed listed, because the owner also waited for the accepted messages without a limit. It now waits 3 s for such a [leave](../last-requests.md), and delivers the rest afterwards. That bounds a browser's `disconnect()` without progress, and Go's `Leave` with a deadline.

**Still open.** `Leave` without a deadline, which the search uses, promises both the delivery and the leave.

| Option | Against |
|---|---|
| A leaving member's messages bypass the budget | A room has one order, so up to 4 MiB of the others' would too, at each leave. |
| Commit the leave first | The client still holds all but 24 KiB of its backlog, and a former member cannot resume to send it. |
| Drop the backlog | That is what a deadline does, and is the application's choice. |

**Test.** `TestLeaveThatCannotWaitPassesMessagesThatAwaitTheBudget` in `internal/sfu/moderation`.
