# A copied data directory proves nothing

**Problem (K16, K3).** If every disk returns to an earlier state and every process ends, the cluster took that state as current. Removed members resumed, revoked tokens joined, and message indexes were issued again.
[The earlier argument](limits-of-trust.md) said that all state then equals that after a power loss. It overlooked the file system: a directory that was copied back has a new creation time, which no tool can set.

| Option | Verdict |
|---|---|
| Nodes keep their last revision in a file | Not built. Nodes have no disk that outlasts a container, and after each restore the file would start a further generation. |
| An explicit initialization in place of `expects_data` | Not built. Every installation and test of the previous release starts without one. An empty store already refuses dated tokens. |
| Compare the inode too | No. Some file systems change it at each mount, and a power loss there would end every call. |
| A start from copies is always a loss | No. Copying is how a member moves, beside nodes that know better. |
| **A start from copies is a loss unless a running process verifies it** | Chosen |

**Rule.** Each directory records its own creation time. If a recovery is complete only with directories whose time differs, it counts that in the store's ID. A process that knows a revision from before compares it, as after any restart.
If all nodes report that they know none, the gateway starts a generation where it would have accepted the restart. The count is in the ID, so a further restart cannot hide it.

The previous release changes those bits at random, so the count has a prefix of ten bits. One in 1,024 of its unverified restarts starts a needless generation, if the nodes are upgraded just then.

**Cost.** A current copy looks like an old one. So a move by copying, with every process stopped, now voids the tokens and ends the stored calls. Two restarts in a row return to the same ID with a chance of 1 in 65,536, not 1 in 2^32.

**What remains.** A snapshot of a volume or a virtual machine keeps the creation times, and so does a file that is overwritten in place. For those the argument holds, and the two marked tests stay.
A directory of the previous release has no recorded time until its member restarts.

An independent tester (a model) found that a gateway which has kept running confirmed only 13 of 19 moves. Gateways are not registered, so nothing awaits it. The manual therefore asks for a node, which confirmed 5 of 5.
