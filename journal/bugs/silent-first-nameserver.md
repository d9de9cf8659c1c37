# No process reached the store while the first nameserver was silent

**Found by** an independent tester (a model). `store.endpoints` had host names, and the first of two nameservers stopped answering. A restarted node, gateway or store member never became usable. Commit 7f5a4ee has it too.

**Cause.** Go's resolver tries the second nameserver after 5 s, and starts each lookup at the first. The dials of store clients, store peers, Raft and the mesh have timeouts of 2 to 3 s, which include the lookup.

**Fix.** The program gives its default resolver a dialer that remembers a nameserver which has timed out. That one still gets every query first, but is awaited for only 100 ms until it answers again. A late answer counts, so a slow nameserver regains its full timeout.
In the tester's script all three roles recover, and a restarted store member is ready after 8 s.

| Rejected | Why |
|---|---|
| A separate timeout for each lookup | etcd's Raft transport has its own dialer, and every reconnection would take 5 s |
| Asking all nameservers at once | A later one may be public, and deny an internal name or give another address |

**Cost.** A process's dials fail for the first 5 s in which it meets the silent nameserver. Later lookups take 100 ms more for each search domain.

**Not changed.** Go's HTTP transport continues a dial after its request's timeout, and gives the connection to the next request. With a dial of 5.2 s and the Go SDK's timeout of 3 s, the second WebSocket attempt succeeded.
A build with cgo uses the C library's resolver for some `nsswitch.conf` settings, and macOS uses its own; the fix does not apply there. The Linux release is built without cgo.

**Tests.** `internal/nameserver/nameserver_test.go`.
