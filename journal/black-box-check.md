# The black-box check of the new control plane

**Problem.** The control plane's tests and the fault search share its authors, its types and a modelled store. The harnesses of the earlier [independent checks](independent-check.md) were never kept in the project.
The author of `test/blackbox` wrote none of the control plane, and took the promises from the brief and the documents.

## Promises

| Check | Promise | Source |
|---|---|---|
| roster order | Clients, reads and snapshots agree on every version | README 1 |
| roster freshness | A read or join includes all that anyone saw before it. A connected client converges, and is reset only after a destruction. | server-api.md, protocol.md |
| join durability, leave durability | An acknowledged join or leave is in every later roster, also after a loss of the store | README 1, failover.md |
| join uniqueness, cancellation | One request ID yields one member. A cancelled join yields none. | protocol.md |
| leave cause | A member leaves only for the stated reason. `roster-lost` needs the end of every copy. | README 5, operations.md |
| update durability | An acknowledged update is in the acknowledged version | protocol.md |
| resume confirmation, attempt order | No confirmation follows a leave or a later confirmed attempt | protocol.md |
| request storage | After 200, 202 or 404 the member is muted or gone, and an earlier update does not undo a mute | server-api.md |
| enforcement | After 200 or 404 no later audio or message passes, even with the client's signalling blocked, and no provisional resume succeeds | server-api.md |
| token validity | A removal or a loss voids earlier tokens, and nothing else does | server-api.md, failover.md |
| generations | The generation changes exactly with a loss | failover.md |
| data integrity, order, uniqueness, delivery, gap cause | Messages arrive unchanged, once and in one order at exactly their recipients. A gap or repeat needs a loss of the store together with the end of a node. | protocol.md, failover.md |
| webhook integrity, delivery | Each change is posted, signed, under one ID. A loss of the store excuses the 2 minutes before it. | server-api.md |
| setting durability | A read or join has each acknowledged lock, waiting room, right, block, hand, attribute and admission, also after the identity has joined again | hosts.md |
| admission | A lock refuses exactly the new identities, and a waiting room makes exactly those wait | hosts.md |
| guest isolation | A waiting guest receives only its own entry, and reaches nobody | hosts.md |
| audio delivery | After the last fault, the talkers hear each other, also across sections | placement.md |
| progress | Every request ends within 100 s, no process crashes, and no client must give up | |

Not checked: video, promises 2 to 4, capacity, the voiding of resume tokens, any expiry, `retire`, `accept-earlier-tokens`, the commands for all members, invitations, the `data` right, the audience, and regions.
The data checks cover the server API's messages, and the enforcement check covers blocks and demotions.
A kill is not a power loss: unsynced writes survive. With a loss of the store every 30 s or so, a full round excuses most lost webhooks; run the other faults alone to test their delivery strictly.

## Design

| Choice | Reason |
|---|---|
| The checker reads a file, and not the live clients as `roster/random-faults` does | A wrong verdict is corrected in seconds, and alterations of a saved record test the checker in CI. |
| Rules on versions and times, not Porcupine | The versions already give the order, and each violation names a promise. |
| A fault destroys either no last copy or all of them | The checker then needs no knowledge of where the copies are. Partial destruction is left to the fault search. |
| No real run in CI | It needs namespaces, and a run of 30 s has three faults. |

## It can fail

Besides 38 alterations of two saved records, one scratch build had four seeded faults (seed 7, six partitions):

| Seeded fault | Violations |
|---|---|
| Every stored request counts as enforced | 56 of enforcement |
| A resume is confirmed without its commit | 8 of confirmation, 2 of attempt order, 5 of request storage |
| A gateway drops one delivery in 3,000 | 11 of data delivery |
| Some `member-updated` events are not queued | 3 of webhook delivery |

## Runs

Every run is listed. All shared four cores with other jobs. "Overlaps" is `-faults wipe-store-twice,wipe-store-overlap,overlap,isolate-holders,reset-zone -rounds 4`.

| Servers | Seed, faults | Result |
|---|---|---|
| a844f4a3 | 8694627, three faults | 2 [joins with a void token](bugs/waiting-join-keeps-void-token.md) |
| a844f4a3 | 1001, 41 faults | 4 more, and [audio after an enforced removal](bugs/media-after-enforced-removal.md) |
| With both fixes | 3, two faults; 1002, 41 faults on three nodes | No violation. Wipes that ended an owner gave 186 gaps, which the documents then allowed. |
| The same | 1003, overlaps | **3 ended rooms came back with their members.** Their final holders had been killed one by one before a wipe. |
| be6b36f7, with tombstones and message mirrors | 1003, overlaps | No violation and no gap |
| f3bee7e9 | 1004, 43 faults | No violation in 7,824 confirmed joins and resumes, 185,771 due deliveries and 955 stored mutes, removals and ends, 28 of them with status 202 |
| 2770c945, with `--sfu.data-bytes-per-second=10000` | 1005, 17 faults without a loss | No violation, no gap, and all 4,696 webhooks. How many texts exceeded the budget was not measured. |
| 385e50d2, the last code of its session | 1006, 43 faults | **Exit status 1: 76 violations of "data gap cause".** None of the other 21 checks failed, in 8,514 confirmed joins and resumes and 190,267 due deliveries. It was not run again. |
| 5339493d | 1006, 43 faults | No violation in 8,187 confirmed joins and resumes. All 95 gaps followed the restore, with 27 missing messages. |
| With hosts, from here on | 2001, three faults, sections of 2 | No violation |
| About f61f9b6a | 2002, 44 faults, sections of 3 | **1 violation, by the checker** (below). Two needless gaps at a sender that was attached at the loss. |
| With the fix for the server API | 2003, 44 faults | **1 violation, by the checker** |
| 8974df03 | 2004, 32 faults of eight kinds, sections of 2 | No violation and no gap. The busy machine caused 705 `no-capacity` refusals. |
| 6769b6c5 | 2005, 44 faults, sections of 3 | **2 violations of progress:** two paused nodes got `SIGHUP` as the shell that had started the run exited. Keep that shell open. |
| 58be8017 | 2005 again, from a shell that stayed | **7 violations, by the checker.** None in 10,149 confirmed joins and resumes and 250,332 due deliveries. All 130 gaps followed the restore. |
| c75fe0ea | 3001, 44 faults | No violation |

The checker was wrong once. In the first run of seed 1003 it also reported ended rooms that answered 404 after their last copy had been destroyed. It now requires only that such a room stays empty.

## The gaps of seed 1006

The 76 notices are three events in three rooms, 9 s and 43 s after `wipe-store-kill-owner`. Each came with the timeout of a member that had vanished before that fault, and with the owner's warning that messages may have been lost.
No message was missing. A sender had timed out before it showed its position.

The first proposal was to let the checker allow that gap. The [product was fixed](bugs/false-gap-at-absent-sender.md) instead, and the checker is unchanged.

## Hosts and sections

Four hosted meetings run at a time. Each setting is a register: a read may show any value whose write was not replaced, for certain, before the read began.
`-section-size` divides every room, and just under half of the faults aim at a further section.

The checker was wrong three more times, and those records pass since its corrections.

| Seed | Report | Cause | Correction |
|---|---|---|---|
| 2002 | A guest lacked a message. | The restored backup preceded its admission, so it waited again. | Only a destruction may undo an admission, and messages are due from the next one. |
| 2003 | A room was not found, although its last known version had a member. | A backup had revived that member, and no client was left to see its timeout. | Each such member needs a cause to leave. |
| 2005 | Webhooks differed from the changes with their versions. | The versions had repeated after the loss of everything, as the documents allow, and no client saw the last timeouts. | A webhook is not compared with changes from before such a loss. |

Reading the first led to two [silent losses](bugs/false-gap-at-absent-sender.md#review-senders-that-have-no-position), which no run had shown.
