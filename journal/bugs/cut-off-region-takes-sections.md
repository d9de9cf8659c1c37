# A region that had just been cut off took a healthy region's sections

**Found by** a developer (a model), in `sim` of `region-loss.yaml` with `isolate-peers` during a surge, in 3 of 36 runs.

**Symptom.** A far standby without the store took up to seven sections from a region that had it. Their members got new sessions 1.6 s later.

**Cause.** A majority counted every peer that had answered since the owner fell silent. If the owner's replies were already late when the partition began, as after a lost segment, the third region's last replies made a majority.

**Fix.** A peer in another region does not count once a reply from that region is overdue and no later heartbeat has one. On 24 seeds, the one run with such takeovers lost them, and no gap changed.

**Test.** `TestRegionThatIsCutOffJustAfterALateReplyTakesNoSection` in `internal/sfu/control`.

## Other findings of those runs, still open

- **Gaps of 3.5 to 5.5 s, in 10 of 24 runs.** One was traced. Its member had just joined, and its answer had not reached the far standby, so it needed that node's offer. Its gateway sent it away after 1 s.
  It then dialled the region's second gateway, which attached it to the old owner and sent it away after another 2.2 s. A gateway that refused such resumes at once would leave members who reach no other region without signalling, so the client [now prefers another region](client-tries-every-cut-off-gateway.md).
  `TestMemberWhoHasJustJoinedReturnsSoonInAPartitionBetweenRegions` is an expected failure.
- **Joins that wait long after the repair** did not recur. In two runs of `load` with 290 people and a partition of 60 s, the 99th percentile ended within 4 s of the repair, and all were admitted. Both runs were invalid, since four cores could not carry the repair.
- Seed 830055 of `search --spread --requests --regions` passes, and did before these fixes. So do seeds 830000 to 830499 on promise 3.
