# Nobody scanned the share of a node without the store

**Found by** an independent tester (a model). Orphaned rooms in that node's buckets got no owner, so their webhooks waited for as long as its fault lasted.

**Cause.** The node stays registered, since gateways reach it, and so keeps its share of the ring.

**Fix.** The peers that heartbeat it, which include its neighbors on the ring, scan its share while it reports isolation. Claims and deletions compare the header, so overlapping scans are safe.
Removing its registration was rejected: other scans would take its live calls for orphans.

**Cost.** Each of those peers reads that share once a minute meanwhile.

**Test.** `TestPeersScanTheShareOfNodeWithoutStore`.
