# The last misses of the fault search

These findings of `search --requests`, with and without `--extended`, were traced by a developer (a model) from the servers' logs.

## A node that is not ready

| Seed | Cause | Result |
|---|---|---|
| 180000042 | A standby that had lost a room in a silence measured the clients of an owner beyond a partition. It compared its loss with that owner's last replica, and found a media fault in itself. | Fixed: a replica whose owner is silent, or has not refreshed it, is not compared. `standby-compares-itself-with-silent-owner.yaml` |
| 190100749 | For 6 s the clients reached a standby and not the owner, so the finding was true. The last probe preceded the repair by 20 ms. The node then gave up its rooms, and had no client to test. | Open, as [the kind of 3258](open-search-findings.md#a-repaired-node-without-test-clients). The fault expires after 60 s. |

## Promise 3

| Cause | Seeds |
|---|---|
| Every holder is lost, and the store waits for an absent member | 180000067, 190101475, 190107190, 191102430, 200015137 |
| The store and the room's holders are lost, and the generation waits for a node that is cut off or down | 191000301, 191100319, 191100443, 191100506, 191100507, 191100886, 191101770, 200009057, 200015066 |
| A partition of the same zone replaces one that had already split the room. A listener who had rejoined at the first has backed off, and rejoins 2.3 s into the second. | 200013032 |
| A sender returns from the previous owner, and its screen is limited to 50 kbps. The first picture is 0.54 s late. The reason for that limit was not traced. | 191102300 |

The first two rows are 14 of 16, and cannot be ended without a guess: the absent process may have the only record of a removal.

| Considered on paper | Why not |
|---|---|
| Open the room provisionally from the resume tokens | A removed member's token is as good as the others'. |
| Let each client receive and send only within its own last roster | A removal is confirmed once the holders have it, so a bystander's roster can lack it. |
| Confirm a removal only once every client has acknowledged it | One client on a bad link would then hold up every removal, and a client that restarts forgets it. |

## Findings that led to no change

These are from the seeds above 200000000, partly with more losses of the store than the search draws.

| Report | Cause |
|---|---|
| With `--regions`, a standby lacks a path at the end, as in 200020056 | A planned move began in the run's last 4 s |
| With `--regions`, a sender lacks an echo at the end | In the traced one, it resumes every 1.3 s over a round trip of 200 ms, in a room with about 700 kbps of messages |
| Members keep a roster that the final read lacks | Every process restarts, and the disks roll back past a loss to the first generation. The members' tokens then start the wait of 30 s for survivors, which outlasts the run. They get `roster-lost` after it. Skipping that wait under `store.expects_data` passed, and was dropped: a survivor that the old disks do not list would have no time to appear. |
| A message index repeats | The open `index-repeats-after-unwitnessed-rollback.yaml` |
| A message has two indexes | A partitioned owner has it pending, and its successor commits and echoes it. The successor's history is then destroyed, and the first owner commits it again. The member who reported it gets it once. The checker allows two indexes only without an earlier echo, and was left as it is. |
