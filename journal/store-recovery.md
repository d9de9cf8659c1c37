> The figures under "Five more races in a restoration" are from commit a0b6490. Its fixes are in the product.

# A store member never resumes its Raft identity

## Problem

Raft assumes that a disk never forgets. A member that returns from a wiped or rolled-back disk breaks that, and a stale disk
looks healthy from inside. To confirm it on our own store, I patched the member to restart the ordinary way, and ran this sequence
under four writers: save one follower's disk, kill the other follower, write, kill the rest, roll the saved disk back, start both followers.
They elected a leader, and **109 acknowledged writes were gone, in 3 of 3 runs**.

## Options

| Option | Verdict |
|---|---|
| Restart under the old identity | The loss above. |
| Keep the identity, but withhold votes until caught up | Not built. Embedded etcd has no hook on outgoing Raft messages, and the leader's record of the follower's log would be ahead of the log. |
| After a total outage, start all under their old identities and let only the best log campaign | Not built. An empty disk has no identity to start under, and a stale one may hold an identity that was since removed. |
| **New identity at every start; with no quorum, wait for all and force a cluster of one from the best log** | Chosen. One path covers first start, restart, wipe, rollback, corruption, and a change of the member list. |

Members only publish their state and poll each other's. I first sketched a join request to the leader, and dropped it: a request
delayed by a partition could remove an identity that had started in the meantime. The leader now reads the membership before it
polls, so it can only remove an identity whose process it has afterwards seen waiting.

## What went wrong on the way

- **`ForceNewCluster` alone loses acknowledged writes.** It cuts the log at the saved commit index, which a follower writes lazily.
  With the leader's disk wiped in a power loss, it lost 3 or 4 writes in 5 of 10 runs. The member now moves the commit index to its
  last entry first; no run has lost a write since. Committing the tail is safe, since those writes had an unknown outcome.
- **A cluster of one acknowledges from one disk.** So etcd gets no client listener, and the member opens its own once a majority
  of the configured members vote. For the same reason a joining member keeps its old data until then.
- **Rejoins took 6.7 s under writes and 0.9 s when idle.** I suspected the test relays; they were innocent. etcd signals readiness when
  it applies its own "publish" entry. When that entry arrived inside the snapshot, nothing applied it, and etcd waited 6 s to retry.
  Using a linearizable read as the signal brought five of six recoveries under writes to 0.7 to 1.9 s. The sixth took 3.2 s, probably
  because Raft dropped the new leader's first membership change; I cut that timeout from 2 s to 1 s without measuring it apart.
- **My first test proved nothing.** It made the lagging member lag by isolation, and passed on the unsafe restart too: the relay delivered
  the held log entries after the heal, as TCP would. Only running the test against the unsafe variant showed that.
- Stopping all members at once took 6.1 s, because the leader tried to hand over to a member that was stopping. A 1 s bound made it 1.2 s.

## Results

Three members on loopback, on a shared and busy 32-core machine.

| Case | Result |
|---|---|
| 120 random rounds (seeds 2 to 4) of repeated crashes, one damaged disk and one-way isolation | No acknowledged write lost. Back to three voters in 1.5 s at the median, 2.4 s at p90, 5.3 s at worst. |
| 120 more (seeds 5 and 6), with the immediate election of store-failover.md | None lost. 1.4 s, 2.5 s and 4.9 s. |
| Kill all, restart all | Three voters after 1.7 to 1.9 s. |
| 1,200 MB of overwrites in 4 minutes | The database peaked at 390 MB, and a follower defragmented afterwards. The leader, restarted at that size, voted again after 3.5 s. |

    go test ./test/process -run RandomFaults -fault-seed 2 -fault-rounds 40 -v
    go test ./test/process -run Compaction -compaction-duration 4m -v

These "power losses" are SIGKILL, which keeps unsynced pages.

## Cost

Every restart copies the database. And with one member of three down, the restart of a second stops the store until the first is back,
where plain etcd would resume. That is the price of the guarantee: the two present members cannot prove that they hold every write.

## When every disk is lost

The simulator refused `wipe` and `rollback` of `store:all`, and on real processes they broke promise 1: an owner's next write failed its comparison, and it gave the room up.
Declaring that out of scope was the cheap option. But each owner has its whole roster and log in memory, and a stored header that is *older* than the owner's own has no other explanation, so
the owner now writes the room back (7a6184d).

- **An absent header also means a deleted room**, to an owner that was paused for 10 minutes. Asking whether it still has clients was rejected, since it learns of their departure only
  after it wakes. It restores only within 9 minutes of a proof of ownership, and renews that proof by a read every 2 minutes.
- **A room takes several transactions.** Writing the header last would let two restoring nodes delete each other's keys. Each step now carries a header of version 0, which also tells a standby to use its replica.
- **A newcomer could create the room anew** before its owner has reconnected. A node that sees the revision fall claims nothing for 3 s. That narrows the race and does not close it.

Both actions passed 18 seeds in `sim` and one run each on real processes, with 121 joins around the outage. With the busiest node killed during the outage too, no call
was dropped, but 8 of 18 runs lost the log of a room that had already ended on that node.

## Restoration as an outage

The design above broke promise 1 in 4 of 181 runs of an independent check. A generator of 500 small scenarios, each with a `wipe` or `rollback` of `store:all`, churn and up to six other faults, broke
promise 1 or 5 in **139**. The causes: a room was created anew while its holder was paused; a standby had no log, and dropped its replica after 3 s; an owner that had yielded dropped the latest copy; reads saw the empty store.

| Option | Verdict |
|---|---|
| A longer delay before claims | Not built. A node that has just started sees no revision fall, and the delay would apply with no silent node too. |
| The store marks each start from a single log | Not built. It cannot tell a power loss from a rollback, so every power loss would wait for silent nodes. An external etcd has no such mark. |
| Let restored rooms proceed, and hold only the absent ones | Not built. A superseded owner can restore its room first, and then acknowledge a version that exists already. |
| **Gossip the revision; the store counts as down until every node has reported** | Chosen (81d5a9c). One wrapper of the store fails all transactions, so claims, reads and timeouts needed no new case. |

Standbys now get the committed header verbatim, with the changes. That makes every copy a past state of the store, and one comparison orders them all. It also removed the proof of
ownership, its read every 2 minutes, and the limit of 7 minutes on an outage. A write compares the header's value, since a lost store issues its revisions again.
The nodes' CPU for a join without media went from 536 to 547 µs to 552 to 567.

What the tests found afterwards:

- **A rollback can raise the revision.** On real etcd, a second rollback went to a disk from before the first, and the final read was stale. `sim` has the same model, but no generated scenario had two losses.
  The store now holds the number of losses, which reads compare (85f7dab).
- **A gateway that has just started knows nothing**, and read an empty roster in 6 of 1,500 schedules of `TestRandomStoreLosses`. It now waits for the nodes' replies.
- **With both gateways and two of four nodes restarted, and the others silent**, resuming clients had their rooms created anew. A resume token proves a version, so a new gateway now refuses such a claim.
  Letting a token start a restoration was rejected: any old token would stop the whole cluster for 30 s.

The same 500 scenarios now have no violation. Part of that gain is in the test: the final read used to go to the database at the last instant, and now waits until a gateway serves reads, as a user must.
Of the seven scenarios kept from the independent check, three still fail. In each, every node that held the lost changes is killed along with the store's disks.

In one of 1,500 control-plane schedules the roster was whole, but a scripted client stayed without media: two owners in a row had taken its room while cut off from each other. That client has no watchdog.

    go test ./internal/sfu/control -run RandomStoreLoss -schedules 1500

A later independent check lost the log of an *ended* room in 5 of 160 runs: nobody replicates it, so its three holders could exit one by one before the disks were lost. A draining node now passes such copies on,
which fixed one of the five. Replacing the copies of a crashed node would need an owner for every ended room, and was not built.

## Five more races in a restoration

With TCP backoff in the simulated network, 10,000 schedules of `TestRandomStoreLosses` found seven stale reads and one lost change. Each fix below was checked on its own seeds.

| Seeds | Cause | Fix |
|---|---|---|
| 1 | A second rollback, to a higher revision, came while the first restoration waited for a node. | The loss count is written before the first room, and checked at the end. |
| 2 | A node that had not heard of the loss wrote first. One write hid a rollback by a single revision, and one claimed a half-restored room with an epoch already in use. | After a failure or reconnection, a read precedes the next write. |
| 1 | The restoration's own first write raised the revision before a gateway had heard of it. | Every read compares the loss count, also before the first loss. |
| 2 | A restarted gateway knew no node, and so awaited none. | A new gateway ends a restoration only after a node could tell it what the other gateways await. |
| 2 | A restarted gateway heard only a restarted node, and neither knew of the restoration. | A key in the store marks a restoration from its start to its end. |

Seeds 0 to 11,999 then had no stale read and no lost change; only the last 2,000 were new. 86 of them still fail at the end with a whole roster:
in 81 a member has no path to a standby, and in 5 a scripted client has no media. I did not find out why. Commit 7f5a4ee passes its first 1,500.

A condition on the store's revision in every write would be exact, but etcd can compare only keys, so each write would have to touch one more. It was not built.
A process that noticed no outage at all could therefore still write first, because gRPC reconnects silently.

No store member loses data without closing its connections, though. The store's client now numbers its connections, and fails a write instead of sending it over one that is newer than
the caller's latest error or snapshot. That failure triggers the read above. It costs at most one more failed write after a reconnection. `TestWriteDoesNotReachAStoreThatRestartedUnnoticed` fails without it.
A proxy that keeps connections open in front of an external etcd would defeat it. The simulator does not model this protection, so its schedules stay harsher than reality.
