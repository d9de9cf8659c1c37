# The peak on 400 machines in three regions

## The question

Does a fault spread among 400 nodes that each have their own CPU? One machine cannot say: 400 processes share its cores, so any burst stalls them all.
The control plane, the detector and the regions are new since the runs of [scale.md](scale.md). In particular:

1. Does the crash of a node with 120 rooms, or a silent failure, cost a healthy node its rooms?
2. Can a store whose members are up to 200 ms apart commit 20,000 joins in 10 s?
3. When 140 nodes fall silent at once, do the 260 others take 25,000 participants without a cascade, and what does the region's return cost?

The rehearsals have 20 nodes, to test the scripts, and 100, the smallest size at which the registry has several cells.

After the run of 400, a new question: was the false media fault its only feedback loop? 180 nodes on 255 machines answer that, since
the machines' network keeps every path open up to that size, and the generators can have 550 participants each instead of 950.

After the run of 180: does TCP's loss-based congestion control limit a store that spans regions? Five store members, with signalling-only joins, answer that.
