# An outage during a rejoin cost the client its session

**Found by** `recovery.test.js`, whose subtest "heavy loss, a collapsed link and an outage keep the peer connection" failed about one run in eight. Its link loses 15% at random, falls to 100 kbps at 2 s, and is out from 5 to 7 s. Signalling keeps working.

## The replaced session

The first guess, from reading, was the client's timeout for an ICE restart. A trace of 24 collapses on three busy cores had one replaced session, and the **node** had replaced it:

| Time | Event |
|---|---|
| 2.9 s | The client asks to rejoin, because the collapse has lost its beacons |
| 4.7 s | It answers the ICE restart. A standby's check passes, and the owner's is lost. |
| 5.0 s | The outage begins |
| 6.7 s | The owner concludes that "the ICE restart has reached only a standby" |

**Cause.** The owner compared the standby's path before the outage with its own path during it. The same stale checks also made it grant a client's request for a new session, which it otherwise refuses while only the downlink is out.
The client's timeout was a second cause: a simulation of the same timeline replaced the session without any lost check.

**Fix.** Nothing from before an outage is evidence about it.

- The node ignores the checks of an ICE restart that began before the client became unreachable, and answers the next request with a further restart. Keeping the session without that restart was rejected: a client that has lost only the owner's path would then never get a new session.
- In both SDKs the start and the end of an outage each renew the restart's 3 s, and its end withdraws a request for a new session.

**Cost.** A client whose link fails during a rejoin restarts ICE twice instead of once.

**Tests.** `TestOutageOfTheDownlinkDuringARejoinKeepsTheSession` (7 of its 12 cases failed), `TestSessionIsReplacedIfOnlyTheOwnersPathFailsDuringARejoin`, and three cases of `protocol/testdata/watchdog.json`.

## The "needless" rejoin

The other failure was a rejoin after a played audio gap of 240 ms, where the test required 250. Here the test was wrong; see [its replacement](../replaced-tests-rejoin.md).
