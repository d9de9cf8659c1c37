# Exposure records replace rival records

**Problem.** A mute, removal or end was confirmed unless the owner *suspected* that a lost node still served a member.
The suspicion came from silence: which gateways, zones and clients had vanished together. It took about 900 lines, and
gave six known wrong answers or refusals, and two more in a review. Each fix added a rule.

**Choice.** Suspect every dropped holder, always, and let only acknowledgements and retirements end the suspicion.
The cost is the answer 202 for members whose clients are silent or old. `internal/sfu/enforcement` has the rule.

## What the model did not say

| Question | Options | Choice |
|---|---|---|
| How does a record list its members? | IDs and identities: about 150 KB in each header of a room of 5,000, for as long as a node is down (calculated). Separate keys: the claim would need the roster before its write. | Two versions. Members up to the upper one are covered. Only leaves that no client has acknowledged are listed, once for all records. |
| What bounds those leaves? | None: 10,000 long identities exceed etcd's request limit. | 256 in the header, and a version that bounds the rest. The owner's memory has all. |
| Can a dropped standby get a later member? | Yes, between the commit of its drop and the end of the batches behind it. | Nothing is replicated to a grant that the committed header lacks. |
| Can an acknowledged grant come back? | Yes, by a delayed first snapshot, or the delayed reply to its own claim. | The node remembers grants that it was told to close before it had opened them. |
| What does a replica do with an older snapshot? | Ignoring it, as the model does, leaves the second standby without the sessions of the first, which has taken over in a store outage. | It takes the sessions, and keeps its own members and records. |
| When is a silent standby dropped? | Only for a request: its record then covers everyone who joined since the crash. | Also after 3 s, when its grant has expired. |

## Rule A costs a rejoin

A dropped standby that had taken over used to win the claim when the partition healed, without a rejoin. Now its
clients need new sessions. Closing the room as soon as the store showed the drop missed promise 3 in
`search --requests`, seed 15 (1.5 s): the store had reconnected 0.4 s before the owner. So it forwards for up to
2 s more, until the owner's dismissal arrives.

The rule also made a race matter. An owner that a partition of 700 ms had cut off staged the drop of its standbys, and
that committed at the heal, before the new owner repeated its claim. In 40 seeds of
`TestShortPartitionMovesNoRoomToTheZoneThatWasCutOff`'s scenario:

| Version | Spurious takeovers | Rejoins |
|---|---|---|
| Release | 0 (6 with 650 ms) | 0 |
| Rule A | 69 | 200 |
| A drop waits until the store has worked for 0.7 s | 53 | 0 |
| The wait for TCP's backoff gets 300 ms more | 12 | 0 |
| Replies that waited in the partition do not restart that wait | 0, for six lengths from 450 to 1,500 ms | 0 |

The last two were faults of the detector. The early drop had hidden them, by releasing the cut-off standbys.

Rules A and C could not land before B and D. The old data log relied on the dropped grant's claim, and a removal that
the client has acknowledged is true only if no cut-off holder confirms a resume.

## Large rooms

`go test ./internal/sfu/control -run '^$' -bench RestrictionsInALargeRoom -benchtime 1x`, 5,000 members. These are the
longest callbacks, in real time on a busy machine. They omit the mesh's encoding.

| Change | Gateway, mute | Gateway, end | Node, end |
|---|---|---|---|
| The gateway reads the roster to find the member | 24 ms | 22 ms | 9.5 ms |
| It reads only the header, and the owner finds the member | 2 to 3 ms | 0.2 ms | |
| The leaves are staged 1,000 at a time | | | 8 to 10 ms |

An end was quadratic: each of 80 transactions sent its 63 leaves to every remaining member. In a room of over 50, a
member now gets only its own `left`. On real processes, with 3 stores, 2 gateways, 3 nodes and 5,000 raw WebSocket
clients sharing 4 cores, one end took 0.95 s, and 20 mutes took 30 ms at the median and 55 ms at most.
