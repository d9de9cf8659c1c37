# A room ended if its owner crashed while writing it back

**Found by** the fault search with all options (seed 75).

**How it showed.** The store was rolled back, and one node crashed during the reports. The members of its room got `roster-lost`, although both standbys had whole copies.

**Cause.** The owner replaces a standby's report, since its next write compares its exact header. That takes at least two transactions, of which the first marks the header as incomplete. The standbys had finished reporting, so nobody repaired the room, and the gateway ended it.

**Fix.** While the generation waits, a node reports a copy again each second unless it knows that the copy's owner runs. A gateway ends an incomplete room only after no incomplete header has changed for 6 s.

**The first fix was incomplete.** I took a repeated report for the same as a late one, but a gateway awaits only the latter. An independent tester (a model) showed that an outdated standby could write first, and the generation then opened without an acknowledged join.
So a copy of an earlier version than the abandoned one waits 1.5 s longer, and a gateway that has seen an incomplete header waits until it has seen none for 2 s. Both are timeouts: a holder that is paused for longer can still lose its turn.

**The second fix was incomplete too.** The same tester left two leads.

- The generation could open between two transactions of a repeated report, which left the room incomplete and its log deleted. It repeated in virtual time, with a paused standby. Each write of an incomplete header now also rewrites `WaitingGenerationKey` with its present value, and the opening compares the revision that this key had before the gateway's scan.
- A standby restores 16 rooms in 2 s, so one timeout for each header would lose the later ones. That did not repeat with 64 rooms, but only by accident: the gateway started a header's timeout when those before it in the scan had expired. So rooms without a copy delayed the opening by 4 s each. All now share one timeout, which any change among them restarts.

| Option | Verdict |
|---|---|
| Restore in one transaction | It fits only rooms with under 128 keys. |
| Start a further generation | A room whose only report came from the crashed node would then end, and an operator might have to repeat `open-generation`. |

**Cost.** Joins wait about 5 s longer after such a crash, or 6 s if no current copy remains. They wait 2 s more for each further 16 incomplete rooms of one standby. During a wait, a node reads the headers of its failed owners' rooms each second.

**Open.** A current standby that pauses for longer than the timeout is too late. That has a marked test.

**Tests.** `abandoned_restoration_test.go` in `internal/sfu/control`, and `owner-crashes-during-restoration.yaml` of the search.
