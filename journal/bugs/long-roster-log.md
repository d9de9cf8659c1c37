# A long roster log blocked its room and stalled nodes

**Found by** independent testers (models). At 25,000 changes on 100 Mbit/s the room could not be read or claimed. At 100,000, each new owner stalled and lost all its rooms: 10 takeovers after one SIGTERM.

**Cause.** A claim, an API read, a standby's snapshot, a restoration and a client's catch-up each handled the whole log at once, under a deadline of 500 ms or on the control loop.

**Fix.** The first four work in pages, and a client that is over 8,192 changes behind gets a snapshot. A node that is loading a room says that it holds it, or each gateway's retry would fence the load.
Beyond 40,000 changes a room takes 50 updates a second, which bounds the log of legal updates at about 70,000. [The rate limit](rate-limit-reconnection.md) bounds one client.

| Option | Verdict |
|---|---|
| Drop the oldest changes beyond a count | Rejected: the log holds idempotency keys and undelivered webhooks. |
| Page by etcd's `limit` | Rejected: versions already give exact ranges. The pages go backwards, since the first version is unknown. |
| Claim from the standby's copy | Not built: the lookup and the API would still need pages. |

**Cost.** An API read takes one more round trip, and so does a claim of a room beyond version 2,048. A rollback rewrites a room's whole log. A new standby lacks the older pages for some seconds,
and the copies of an ended room that replace lost ones have only the last page.

**Tests.** Those of `roster/load_test.go`, and `TestRoomWithLongLogIsClaimedOnceAndPacesUpdates`.
