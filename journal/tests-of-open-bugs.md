# Tests for the open bugs that had none

## Problem and method

About 20 known issues had no test. Each now has an expected failure in virtual time, most with a control that passes without the trigger.
A marked test that passes fails CI, so a lucky seed would break with the next change. `runOpenBug` tries up to 30 seeds, and each trigger was chosen by its rate.

| Trigger | Seeds that fail | Control, which failed on none |
|---|---|---|
| A downlink of 100 kbps for 570 ms, from 30 ms after a kill | 12 of 12 | No collapse |
| A drain of a screen on 600 kbps with 3% loss | 3 of 10 | A good link |
| A hang, with a round trip of 1,800 ms | 10 of 10 | 800 ms |
| A kill among nodes of 0.15 cores | 10 of 10 | One core |
| A cap of 3,150 kbps, with the move after 5.3 to 9.5 s | 5 of 12 | 1 Mbps |
| A drain without the store, whose target loses its clients 200 ms later | 10 of 10 | It keeps them |
| A join in a cut-off region, to a new room and to one of its rooms | 10 and 9 of 10 | No partition |
| A lasting partition between the regions of a call | 10 of 10 | Calls within one region |
| Such a partition of 700 ms | 10 of 10 | 100 ms |
| Two faults 7 s apart, with silence between them | 3 of 10 | Speech before the second |
| A rollback or a wipe of the store, and four nodes' restart, in three regions | 4 of 10 each | None |

The cases in `controltest`, the worker and the SDKs ran on one seed.

## What the tests showed

- The takeover at the end of a brief partition is not rare. With rooms that span the regions it showed on 24 of 25 seeds, and with rooms within one region on none of 130.
  In the traced run, the cut-off standbys took over 25 to 46 ms after the repair. Their exclusion proof probably arrives before the owner's heartbeats are retransmitted. Waiting for those would also delay the takeover of a lost region, and was not tried.
- A rejoin was late from a round trip of about 1.5 s, and by 30 to 230 ms. At 1.0 to 1.46 s it was on time. No join succeeded at 2.3 s.
- An unmute before a takeover without the store needs a third fault: the gateway must not reach the new owner. Otherwise the speech was forwarded within 350 ms.
- The test for Chromium's blocked UDP is a model with the Go SDK, whose checks arrive while its media does not. It is unheard for 4.2 s, and the browser for 2 to 3 s.

## Not reproduced

No fix is known for these, so their rows stay.

| Issue | Runs, all without a miss |
|---|---|
| A listener in a split room rejoins late in a further partition | Seed 200013032, 60 variants with shifted faults or other seeds, and 300 runs of only its partitions |
| A screen whose sender returns from a cut-off owner is late | Seed 191102300, 60 variants, and 200 runs of only its partition |
| A slow link pauses a tile during a brief fault | 100 seeds of `paused-tile-after-two-faults.yaml`, which is the first finding, and 550 runs of faults of 10 to 300 ms on slow or falling links |
| Rejoins in a town hall | Five runs of 200 members on good links, at 5 s each. The README's 5% predated [a fix](bugs/new-section-causes-rejoins.md); the later runs have 0.2 to 1.5%. |
