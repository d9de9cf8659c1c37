# The key for data messages

**Problem.** etcd keeps deleted values in its log files and free pages. The key must be unknown to the store role, and survive a crash of every node and the documented rotations.

The rejected options were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Purge etcd's files by age | An external etcd would keep them. |
| Derive it from the token key | The store role loads that for its monitoring port, and so does the application. |
| A new secret file | Every installation must add it, and it needs a rotation of its own. |
| A random key for each room, held by its holders | A crash of those loses confirmed messages. |
| One random key, wrapped under `sfu.key` | It never changes, and the first nodes race to create it. |
| **Derive it from `sfu.key`** | Chosen. Without a rotation it needs no state. |

During a rotation nodes have different keys. A heartbeat reply has a digest of the node's set, and a gateway exchanges sets with each node that differs. A node stores the *earlier* keys under its own, so a power loss in mid-rotation loses nothing. It never stores a later one, which would hand the new key to whoever has stolen the old.

The cipher is XChaCha20-Poly1305: at 2,000 entries a second, random nonces of 96 bits pass their limit of 2^32 in 25 days. The whole entry is encrypted, with its topic, sender and recipients. A value that starts as JSON is from an earlier release, and is read as it is.

**Cost.** 49 bytes for each entry, and 0.9 µs for a chat message or 37 µs for 32 KiB (`BenchmarkEncryption`, on a busy machine). Texts no longer compress between distant store members, which also ends the leak of their content through the compressed size. Names in rosters still compress.

**Limit.** If every gateway and node stops at once and starts with a new `sfu.key`, nobody has the earlier key. A room then waits 10 s for it, and reports a gap.
