# Two tests allowed a rejoin that commit 7f5a4ee did not

**Found by** a review (a model) of commit eb6a136. At 7f5a4ee both tests allowed any number of cancelled notices, and no request.

| Test | At 7f5a4ee | Now |
|---|---|---|
| `TestTakeoverDuringClientOutageNeedsNoNewSession` | All three members had a notice for 1.9 to 3.3 s, and cancelled it | Only the offline member has one. It sends a request, and keeps its session. |
| `TestEstimateRecoversAfterVideoPause` | No notice, although audio was missing for 1.06 to 1.24 s | Each member restarts ICE about 0.74 s after its link falls from 5 Mbps to 90 kbps |

**Cause.** Promise 3 needs a request within 1 s, and a cancelled notice does not count. In that second a client cannot distinguish its own link from a fault of the node, since signalling shares the outage or the queue.

**Change.** The first test now allows the other members no notice, which is stricter than at 7f5a4ee. It allows the offline member one ICE restart, which must end within 1 s of its return.

**Failed attempt.** Any packet raised the audio watermark while the beacons were over 300 ms late. All four members of the second test then rejoined for video at 2.5 s instead,
and 3 of the search's 1,000 schedules from seed 7000000 missed promise 3, against none.

**Open.** `TestCollapseOfADownlinkCausesNoRejoin` has the second test's assertion of 7f5a4ee, as an expected failure.
