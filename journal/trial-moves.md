# A node tests its suspicion with one room

## The problem

A node gave up every room when clients seemed to reach its standbys better, or when only its peers seemed to reach the store or a gateway. Each finding can be wrong,
and the cause then moves with the rooms. 24 clients with a round trip of 4 s moved 28 unrelated calls about 100 times in 80 s. Slow store disks moved 200 to 330 rooms.
The [run on 400 nodes](scale-regions.md) collapsed that way, and the higher threshold that followed it was not enough.

## The rule

The handover names the suspected fault and up to 16 affected members. The new owner reports within 2.5 s whether most of them have recovered, or its claim has committed, or a member has attached.
One trial may be pending at first. A success allows three more, a failure halves that surplus, and two failures without a surplus pause the node for 15 s, doubling to 5 minutes. A member that answers the new owner, and is only slow, counts half.
Rooms without an affected member follow only after a success. The node stays ready during its first trial.

## Options

| Option | Verdict |
|---|---|
| Only fix the two causes | Done as well. Either repair is one more threshold, and the next cause would spread as before. |
| Double the rooms each round | Not built. 100 rooms would take seven rounds of 0.8 s, which is past the 5 s of a rejoin. Fourfold takes four. |
| Judge loss by the replica's rate | Rejected by reading: the new owner's estimator continues the old one's rate. Its packet meter starts empty. |
| Judge loss by a measurement of the path | Rejected by arithmetic: 1.9 s a round would miss the existing test's 6 s. |
| A pause after one failure | Built first. A tester's one member with a round trip of 1.2 s then refuted a real firewall, and other rooms waited 17 s instead of 7. |
| A peer proves an isolation only after 10 s without any slow reply | Built first. A stall of 1.2 s in every 8 s then hid an isolation for good. Peers now count unless 30% of their recent time was stalled, and after 30 s even then. |
| A pause of 5 minutes at once | Rejected: one unlucky trial would keep a node with a real fault in service for that long. |

## Results

| Case | Before | After |
|---|---|---|
| 24 delayed clients, on processes | About 100 unrelated moves, and every node unready | No move, and no finding |
| A fault that follows its clients, in `controltest` | Nodes unready after 7 s | At most two rooms a node in 20 s, and no unrelated room |
| Store syncs of 500 ms, on processes | 200 to 330 moves, and gaps of up to 35 s | At most 4 moves, and no gap |

## Cost

A node with 80 rooms and 25% loss is empty about 3 s later than before. After a refuted suspicion, a real fault of the same kind waits for the end of the pause, unless the node hears no client at all.
After a failure of the store that all nodes saw, a node that remains cut off from it needs up to about 15 s instead of 3 s to find that.

A wrong MTU has the weakest test: the new owner reports a recovery if it sees no loss of large packets for 0.7 s, and a busy node does not look for that.
