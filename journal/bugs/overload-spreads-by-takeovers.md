# One crash spread to every node that inherited its rooms

**This bug is open again.** The 2 s timeout below and its two tests were [reverted](overload-timeout-on-idle-nodes.md).

**Found by** the run on 400 machines ([cascades.md](../cascades.md)), and left open by [a first attempt](stale-client-responses.md).

**Reproduction.** Under `steadycall load`, four nodes with one worker each shared one core with 16 busy loops, and carried 60 audio calls of six. One node was killed.

**Cause.** Each remaining worker then took 200 to 500 ms to answer a probe, and heartbeat replies wait for that. The timeout was at most 450 ms, so a node that was merely late lost all its rooms to others that were as loaded.
A late worker also silenced the node's answers to lookups, which then claimed rooms. And the node measured its CPU only while no probe was outstanding, which was never: it reported a demand of 22%, and took its own loss for a media fault.

**Fix.** A node that reports a burst or repeated stalls, and is seen to answer late, gets 2 s from its standbys and from lookups. A measurement waits for the late probe, and a saturated node tests no media path.
The first attempt had dropped a longer timeout because of the audio deadline. Watermarks now keep that deadline, by a rejoin.

| Seeds 1 to 4, real processes | Needless takeovers | Violations | Rejoins |
|---|---|---|---|
| Before | 81, 164, 150, 87 | 1, 5, 19, 3 | 2,378, 1,034, 2,333, 1,792 |
| After | 0, 5, 0, 0 | None | 4,124, 4,290, 4,164, 3,912 |

The five preceded the kill, at a node's first stall of over 200 ms. In the CPU model, 11 of 16 seeds lost a healthy node before, with 240 rooms, and 4 after, with 36.
With 17 loops that started at once, an earlier version of the fix had 0, 28 and 42 needless takeovers and moves instead of 290, 133 and 281, and no fewer violations. The final version was not run so.

**Cost.** A real hang of such a node takes 2 s to cover, and its clients restart ICE. The nodes stay overloaded, so their clients keep requesting ICE restarts; none of the affected ones needed a new session, against 13 to 60 before.

**Still open.** A first silence of over 450 ms is taken for a failure. The longer timeout for every new owner would cover it, and would cost a rejoin at each second hang in a row.

**Tests.** `TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver`, and `overload_test.go` in `internal/sfu/control`. All failed before.
