# A slow or partly silent first nameserver keeps processes from the store

**Found by** an independent tester (a model), as the remainder of [an earlier fix](silent-first-nameserver.md). The first nameserver dropped the AAAA queries, or those for the store's names, or answered after 3.5 s.
In 6 of 6 runs a restarted node and gateway had not reached the store after 45 s, although the second nameserver worked.

**Cause.** Any answer restores a nameserver's full timeout. The lookup then outlasts the dial's 2 to 3 s, and its late result is discarded.

**Fix.** `nameserver.Dial` serves the store's clients, its members' polls and the mesh. A dial's timeout no longer cancels its lookup, and the next dial waits for the same one.
The result is kept for as long as the lookup took, and at most 1 s, since it can arrive between two dials. No timeout has changed.
etcd's Raft transport has its own dialer. Its streams to one peer dial at once, and Go's resolver cancels no lookup that several dials share.

| Real processes | Restarted member, gateway and node ready | `backup` |
|---|---|---|
| Dropped AAAA queries, before | Not after 45 s | Fails |
| Dropped AAAA queries, or those for the store's names | 15 s | 7 s |
| Answers after 3.1 s | 10 s | 5 s |
| Dropped AAAA queries and three search domains, so that a lookup takes 20 s | 60 s | 22 s |

With host names in `cluster_advertise` too, ten runs restarted the leader or every process, with dropped queries or answers after 1.5, 3 and 4.5 s. All were ready within 25 s.
The gateway's readiness was not changed: it means that the gateway reaches a node, so that calls survive a store outage.

| Rejected | Why |
|---|---|
| Remove the earlier fix's resolver hook | Tried. With a silent first nameserver, readiness took 15 s instead of 8 s. With three search domains, a store member was not ready after 45 s instead of 7 s. Every new mesh connection would wait 5 to 20 s. |
| Longer dial timeouts | TCP's backoff would delay the reconnection after a partition, and the mesh's idle timeout ends a dial after 5 s |
| gRPC's `dns` resolver | It covers only the clients, and backs off for up to two minutes after a failed lookup |
| Track timeouts for each name and type | It covers the dropped queries and not the slow answers |
| Keep the short timeout until an answer is prompt | A host whose only nameserver is slow would resolve nothing |

**Cost.** One lost query delays a connection by the resolver's 5 s, where the next dial used to repeat it after 2 to 3 s. `net.Dialer` accepts no list of addresses, so `dialAddresses` tries them in the resolver's order, 300 ms apart.
Each new connection still waits for a slow lookup. `backup` still fails if a lookup takes about 30 s, and the check for a duplicate cluster address is still skipped if one takes 2 s.

**Tests.** `TestClientReachesTheStoreThroughALookupThatOutlastsItsDial`, `TestPollReachesAMemberThroughALookupThatOutlastsItsRequest` and `internal/nameserver/dial_test.go`.
They replace the expected failure `TestNameserverThatDropsEveryOtherQueryIsNotAwaited`, which required the hook to shorten a query and made no connection.
A first test with three members in one process passed without the fix, presumably because their dials shared lookups. Only the real processes cover Raft's dials.
