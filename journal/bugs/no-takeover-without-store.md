# No takeover when a host died while the store had no quorum

**Found by** an independent tester (a model), on real processes. It was a regression from [the first fix of false takeovers](minority-takes-room.md), and was never released.

**Symptom.** Three hosts each ran a node, a gateway and a store member, and two failed in turn. The second takeover left a gap of 1.1 to 1.9 s instead of 0.06 to 0.22 s.
With no speaker at the last gateway, or with mostly signalling-only members, it never happened.

**Cause.** That fix demanded a proof of majority, or two clients' reports, after closed connections and in one zone. The last survivor has no majority, and its grant expires after 3 s.

| Option | Verdict |
|---|---|
| Count reports better: leave out signalling-only members, and include resumed ones | A report takes 350 ms, against 60 ms for closed connections |
| Distrust only a single client's report that begins late | A weak link or a resume also makes a true report late, and the delay could outlast the grant |
| **Take over whenever the evidence fits a dead owner** | Chosen. Failures are far more common than these partitions, and the old owner's refusals keep a call whole. |

**Cost.** A standby beyond a partition takes a live room after resets, within one zone, or on one client's outage. That room admits nobody until the partition ends.

**Tests.** `TestRoomSurvivesTwoHostFailuresWithoutStore` and `TestRoomSurvivesExitOfOneOfTwoZonesWithoutStore` in `internal/sfu/control`.
