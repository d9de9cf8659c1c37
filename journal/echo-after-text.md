# An echo follows the commit of the text

**Problem.** Beyond the byte budget, an entry named the holders that had its texts in memory ([data-log.md](data-log.md)). A crash of those nodes then lost confirmed messages. A node's share starts at an even part of the budget, so one burst of 512 KB in an idle cluster was enough.

| Option | Verdict |
|---|---|
| Store the referenced texts later | Not built. The window only shrinks. |
| Larger bursts for each node | Not built. 400 nodes could then flood the store at once, and the loss stays beyond the burst. |
| Refuse with `rate-limited` | Not built. Every application would need its own retries. |
| **Messages wait for the budget** | Chosen. It deletes 465 lines, net. |

**Cost**, in virtual time with the default budget. The join is to the same room and the chat message to another, 20 ms after the burst.

| Burst | Nodes | Last echo before | Now | Join and chat, before and now |
|---|---|---|---|---|
| 64 KB | 12 | 50 ms | 50 ms | 30 ms |
| 512 KB | 12 | 50 ms | 710 ms | 30 ms |
| 512 KB | 60 | 50 ms | 790 ms | 30 ms |
| 4 MB | 12 | 60 ms | 2,510 ms | 30 ms |

The cluster now carries at most `sfu.data_bytes_per_second`. A room's messages keep one order, so chat waits behind a bulk transfer in its own room. At 4 MiB a room's senders are disconnected and resume, as before.

**A wrong guess.** The existing turns of the rooms seemed fair enough. But a turn took only the tokens of the moment, and so one message. In the search's cluster with 10 KB a second, a room with texts of 20 bytes fell over 20 s behind one with texts of 3,000. A turn now takes up to 32 KiB on credit.

**A leave waits too.** An SDK leaves only after its last echo. Seed 1229 of `search --requests --extended` offers 90 KB a second to a budget of 10, and two members are still listed at its end, 20 s after their `Leave`. The search reports that as a failure to converge.
