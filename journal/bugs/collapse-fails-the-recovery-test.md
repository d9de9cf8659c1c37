# A collapsed link sometimes fails `recovery.test.js`

**Open.** The subtest "heavy loss, a collapsed link and an outage keep the peer connection" failed once in a full run on a quiet machine, at 845889f2. Its link loses 15% at random, falls to 100 kbps at 2 s, and is out from 5 to 7 s.
The test is unchanged, because both of its failures are behaviour of the product.

| Copies of the subtest, 10 or 12 at once on 32 cores | Runs | Failures |
|---|---|---|
| 845889f2 | 30 | 4, each a replaced peer connection |
| d93dedd9, with its own harness | 24 | 3 |

1. **The quiet run:** the guest rejoined after an audio gap of 240 ms, where the test requires 250. In the copies, the first request followed gaps of 101 to 703 ms, either 0.6 to 0.9 s into the collapse or 0.5 to 0.8 s into the outage, with a few between.
   The watchdog counts the link's queue and lost beacons too, so this is probably the bug of `TestCollapseOfADownlinkCausesNoRejoin`.
2. **The copies:** the guest got a new session. By reading, an ICE restart that begins in the collapse reaches `RESTART_TIMEOUT_MS` about when the outage ends. No log confirms that.

A fix belongs in both watchdogs and their shared test vectors: a restart should not time out while the client's own link delivers nothing from any node.
