# Resumes commit

## Problem

An owner confirmed resumes from memory if its "ownership proofs" held: standbys' replies, clients' media, a majority of nodes, gateways' verdicts and marked tokens. That took about 800 lines with the leave intents.
It still confirmed members who had left (three known cases), and refused members when half of the zones and the store were down. Both failures had the same inputs as a case that had to go the other way, so no further rule could fix them.

## Choice

A resume is confirmed by a transaction that starts after its arrival and compares the header. Until then it is provisional.

| Question | Choice | Rejected |
|---|---|---|
| Where the attempt is stored | A key for each member that has resumed, written with a batch's spare operations. A join's attempt is in its record. | In the header: it would grow with the room, and every write carries it. As a roster change: each resume would be broadcast. |
| When to answer provisionally | After 200 ms, or at once if the session needs signalling, the connection has moved to a new owner, or the store is failing | Always after 200 ms: that delays `takeover` and offers. Always at once: released clients read it as a confirmation. |
| Takeovers | The claim confirms connections that an earlier owner had confirmed | A second write for each room doubles the store's load after a node's failure. |
| Pacing | 32 transactions in flight for each node, 100 resumes in each | A fixed rate ignores the store's latency. |
| Voiding tokens | `applied.confirmed`, with the token's attempt as its serial | Plain `applied`: one for a provisional `joined` can cross the confirmation. |
| A provisional `joined`'s token | The one presented, which new SDKs ignore | A fresh one would let an outdated standby exchange a void token for a valid one. |
| A void token's error | `stale-attempt`, which permits a retry | A final error locks out a client that dialled before its new token arrived. |

## What remains of the signs

`supersession.go` still guesses, but only to send clients to other gateways. Without it, a call stays split between the sides of a partition. Three attempts failed in the tests:

- A provisional answer to a client with a later owner's session pulled it out of the call. Such a client now waits for the commit.
- Doubling the time between redirections from the first one kept a client on the wrong side for over 5 s. It is now constant for 10 s.
- Reclaiming only clients that answer the owner's ICE checks missed one whose own link had been out meanwhile.

Sending the clients of every minority owner away would reunite a call whose standbys have also crashed. It would also make the store's side claim the room, and time out members who could have stayed together. It was not built.

## Large rooms

879 members that resumed after 8,000 changes made the owner encode 7 million changes in one callback, and every node was taken over in turn.
Changes and snapshots are now encoded once, replays are paced, and a client that has missed over 1,024 changes gets a snapshot, which crosses the mesh once for each gateway.
A threshold that follows the room's size was dropped: it replaced the events of small rooms after 256 changes, and saved nothing that pacing does not.

Longest callback in a room of 5,000 members without media, in ms, on a busy machine (`go test ./internal/sfu/control -run XXX -bench RecoveryOfALargeRoom`):

| | Replay to all | Snapshot to all | Takeover | Recovery without a standby |
|---|---|---|---|---|
| Shared encodings and pacing (one run) | 7.3 | 1.4 | 48 | 51 |
| And a claim decodes 512 entries at a time, and confirms at most 500 resumes (three runs) | 3.0 to 4.8 | 1.9 to 2.4 | 13 to 20 | 13 to 16 |

What remains of a takeover is linear in the room's size: the promotion, the installation of the writer and the standby's snapshot.
