# The store orders data messages

**Problem.** The owner echoed a message once its standbys had it, and a successor had to find every log that an earlier owner might have echoed from. That took about 1,900 lines of
inference from silence (inheritance, backfill, silent holders, join order by clock bounds), and still lost echoed messages. `search --requests` found `data_messages` violations in 58 of 500 schedules.
[data-durability.md](data-durability.md) has the earlier design.

**Choice.** Each batch is an entry in the roster's transaction. The same search then found none in 250 schedules. The choices within that design:

| Question | Choice | Rejected |
|---|---|---|
| Which members get a message? | Each message stores the roster version at its acceptance. A member's ID is the version of its join, so one comparison decides. | A data index in each member's record: a further write, and the source of the join-order bugs |
| Where do sequences live after their entries expire? | One summary key for a room. A reference entry has the same type, and so has a hole in the log. | A key for each sender: a third key in every chat transaction |
| Who gets a gap? | The summary has each member's last addressed message, and the last two broadcasts of different senders. That is exact, which a random test checks against a list. | A gap for every cursor before the log's start |
| How is a long log read in pages? | An entry's key is its byte offset, so a key range bounds a page's size. The claim reads the first page. | Keys by index: the store interface has no limit on a range, and 4 MiB take over 20 ms to decode. |
| How do nodes share the budget? | Nodes report demand in heartbeat replies, and each gateway computes max-min shares. It adds no message and no store load. | A key for each node in the store: 400 nodes reading 400 keys a second |
| When is a text stored, and when referenced? | At each write, whichever commits more messages. Nothing is sealed in advance, so a failed standby only falls back to the byte budget. | Not built: naming only the standbys that answered |
| What tells a lost log from none? | The header has the last index. If the keys do not reach it, every earlier member gets a gap. | A marker key in every room: a gap after each store loss in rooms that never had a message |

The rejected options were reasoned about, not measured.

**Failures.**

- After a store loss the owner first stored its whole log again within the byte budget, ahead of new messages. With a budget of 10 KB a second, 4 of 500 extended schedules had no echo by their end. It now writes one
  reference to its own memory if the texts do not fit, and copies them to the standbys afterwards.
  [Mirrors](messages-through-store-loss.md) have since replaced that rewrite.
- Messages to 1,000 of 5,000 members held the loop for 61 ms, in a linear search of the recipients. With a sorted copy, the longest callback of `BenchmarkDataCallbacks` was 14 ms on a busy machine.
  A takeover of that room takes 27 to 59 ms, and 28 to 45 ms without any message.
- gob decodes a pointer to `false` as nil, so `reliable` could not be a `*bool`. It is a boolean with a negated JSON form.

**Reads and Raft.** The store client nested waiting reads in one transaction, and etcd treats any nested transaction as a write. Reads without a condition are now concatenated, at the client and at the member.
