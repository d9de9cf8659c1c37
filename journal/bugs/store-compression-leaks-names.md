# The size of the store's traffic depended on users' names

**Found by** a developer (a model), and listed as K22.

**How it showed.** Distant members compressed their Raft streams with gzip before TLS. A join whose name repeated another member's was shorter, so someone who could both join and watch the link could guess names.

**Fix.** Package `maskedgzip` writes gzip, which etcd's client already decodes. It finds repetitions only among listed field names, their numbers and the fixed parts of keys, and uses fixed Huffman codes.
A string's cost depends only on its length, and on how many of its bytes are above 143.

| Option, on 698 writes of 600 joins | Bytes | CPU |
|---|---|---|
| No compression. It admits [under a third of a surge](../store-backlog.md) on a slow link. | 938,023 | |
| gzip, as before | 78,615 | 8.5 ms |
| Every field whose value is no string is public. **Wrong:** `deletedVersions` has room names as its keys. | 203,332 | 23 ms |
| **Only listed fields are public** | 203,332 | 24 ms |

**Cost.** 2.6 times the bytes, and about 25 µs more for each write and distant follower. `BenchmarkStoreBacklog`, whose links carry 440 KB/s, still admits every join and fails no write.
Its last join took 35 s on four busy cores, in one run of the third row. With gzip it took 13 s on a quiet machine and 28 s on a busy one; the two were not timed alternately.

**Test.** `TestSizeIsTheSameWhetherAGuessRepeatsASecretOrNot`.
