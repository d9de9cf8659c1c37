# Claims before resumes

**Problem.** After the loss of a region with the store's leader, claims took 7.8 s at the median [on 400 nodes](full-size-run.md#what-was-traced-afterwards). A claim passes only its own node's queue, and nothing in the store's log.

**What competes.** These are the first 2 s after the store's return in `controltest`, with 24 nodes, 720 rooms, 4,440 members and 200 ms for each transaction. Its clients choose any gateway, so every room has resumes.

| Transactions | Count | Who waits |
|---|---|---|
| Claims | 240 | Joins and new standbys of those rooms |
| Resumes of the lost gateways' clients | 993 | Nobody's media: they are answered provisionally |
| Voided resume tokens, partly with a new standby | 720 | Nobody. The standbys have them. |
| Only standbys or tombstones | 233 | Protection. A dropped standby already waits 700 ms for the claims. |
| Reads before a write, after an interruption | 771 | That write |
| Reads of headers; probes before a standby is dropped | 308; 504 | Claims and lookups; new standbys |

The resumes were already in flight when the store returned, and a claim needs a read first. So 540 writes preceded the claims. Their timeouts during the outage also count as interruptions, which cost every claim a second read.

**Decision.** While a node has an unclaimed room with members, it has one transaction for resumes and voided tokens in flight, and not 32. Each that ends while the store works allows one more, so a claim that never commits delays them for only five round trips.

| | Before | After |
|---|---|---|
| Writes before three quarters of the claims | 540 | 40 |
| The median claim, after the store's return | 0.77 s | 0.56 s |
| The last claim | 0.77 s | 0.77 s, for 4 of 240 |
| Writes in all, without claims | 1,972 | 1,728 |
| Every resume is confirmed | 1.4 s | 1.2 s |

The model's store has no queue, so these figures show the order, and not the gain on a saturated store.
[The second run](full-size-run.md#the-second-run) preceded this change, and had 5,816 claims beside 25,000 resumes and 8,000 changes of standbys. In the model, a write has 1.2 to 2 KB, and the claims are an eighth of the bytes.
If the link to the distant member was the limit, which is not shown, the claims would now take the first part of that time. The resumes and new standbys would take as long as before.

| Not built | Why |
|---|---|
| Store voided tokens later | A token would stay valid for longer after the loss of a room's three nodes. |
| Share or merge the reads | They add nothing to the log, and are already batched. |
| Claim without reading the header | A claim compares the exact stored value, which a standby lacks. |
| Priority across nodes | The members batch in the order of arrival, and a node without claims has only its own resumes. |

**Cost.** Beside a takeover, resumes can be confirmed a round trip or two later: 420 ms against 210 ms in `TestClaimsPrecedeTheResumesOfALostGateway`.
