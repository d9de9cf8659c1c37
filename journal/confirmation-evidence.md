# When the server API confirms a mute, removal or end

**Problem.** Each fix for a false confirmation caused a lasting 503 after some crash, and the reverse. Each had been checked against single cases.

**Method.** Two sweeps in virtual time, in `confirmation_sweep_test.go`, judge by what the clients receive. One crashes a host, by exit or silently, and counts requests that still answer 503 after 5 s.
The other cuts off holders with two or five members, and counts confirmations while those members are served. The 40 earlier tests of both kinds include 9 that were expected to fail.

| Rule | Earlier tests passed, of 40 | Lasting 503, of 400 | False confirmations, of 400 |
|---|---|---|---|
| Always confirm | 13 | 0 | 323 |
| The previous rules | 31 | 41 | 180 |
| One rule without gateways: a lost holder may serve every member that has not arrived, or been attached to a live gateway at its leave | 30 | 21 | 83 |
| The same accounting for each member, but only after a sign of a partition. Chosen. | 36 | 0 | 0 |

The third row was a short prototype, but its two faults are inherent. Two members who were already offline make any crash a partition. And a gateway keeps the connection of a silent client for 15 s, so being attached proves nothing.
No simpler rule won, and the chosen one has more code than before. It does replace the separate rule for lost standbys by the record that lost owners had.

With 1,000 cases each, both sweeps also have no failure. They omit the cases under "What stays open". A third sweep, not kept, added an exit, drain or restart of the remaining owner in three of four cases.
Its false confirmations fell from 371 to 94 of 3,000, and no case became wrong. All 94 have an exit or restart of that owner.

The parts are in [the gateway lists](bugs/gateway-digest-blocks-ends.md), [lost standbys](bugs/host-crash-blocks-ends.md) and [partitions without a gateway](bugs/partition-without-gateway-confirmed.md).

## Later meetings

| A later meeting begins | Result |
|---|---|
| When the room has been empty | Wrong: hidden members time out after 30 s, and the next join would let an end be confirmed beside their call |
| After an end has answered 503 | Chosen at first, and [undone](bugs/join-confirms-repeated-end.md): any join let the repetition of that end be confirmed |

## What stays open

In each row the owner observes the same in both columns, so one answer is wrong for one of them.

| Answered wrongly, or not confirmed | Answered correctly | Attempt |
|---|---|---|
| Several members vanish with a host, or with a silent node: 503 | They continue beyond a partition | [Self-fencing](bugs/cut-off-owner-keeps-forwarding.md), which silenced calls |
| A proxy closes a node's connections, and no gateway's: 200 | Its process exits as two members vanish | Ignoring closed connections fixed it, and failed `TestEndIsConfirmedAfterSeveralMembersHaveVanishedAtTheOwnersExit`. [Resets are fixed](bugs/reset-holder-taken-for-exited.md). |
| The gateways close the hidden members' connections before the claim, and no gateway is lost: 200 | The members quit, and their owner fails silently | [Counting members without a connection](bugs/reset-holder-taken-for-exited.md) fixed it, and left a 503 after that crash. [A prompt restart is fixed](bugs/new-node-takes-cut-off-holder-for-exited.md). |
| A partition lasts over 24 hours: 404 | A host is gone for good | Self-fencing |
| Nodes in two of three zones and a gateway crash, in a room without media: 503 | They confirm resumes beyond a partition | None. Two of nine nodes do count themselves as a majority, so that resumes continue while the store is down. |

## Evidence that a lost host has stopped

A later search for such evidence, to end the lasting 503 of the first row, found none. The lost side must [continue its call](bugs/cut-off-owner-keeps-forwarding.md) for any length of time, and a crashed host sends as little as one that is cut off.

| Candidate | Why it fails |
|---|---|
| An orderly close of the node's and the gateway's connections | A host that crashes sends none. It would pass the two tests that model the crash by killing processes, and make the 200 false behind a proxy that closes connections. |
| A refused connection, or an unreachable media port | A firewall causes both |
| The host's store member or registration is gone | A partition has that effect too |
| The members have joined again | Their first devices can still be in the call |
| A later meeting has begun | [Undone](bugs/join-confirms-repeated-end.md) |

What does prove it is in use: an answer from any process at the node's address, the return of the gateway, an announced exit, and a resume or leave of the members themselves.
