# One dead HTTP/2 connection lost a node's webhooks

**Found by** two independent testers (models), on real processes. The receiver's connection lost its packets without a reset. New connections worked, and the node dropped every event after 5 minutes.

**Cause.** A request's timeout ends only its HTTP/2 stream. Each retry reused the connection, and kept it from being idle.

**Fix.** The sender pings a connection after 5 s of silence, and closes it 5 s later or when a write stalls. The tester's script then delivered 12 of 12 events.
The other outgoing connections were read for the same mistake. The store client has gRPC keepalives, connections between processes end after 5 s of silence, and the members' state requests and the SDK's upgrades use HTTP/1.1.

**Cost.** One ping in 5 s on an idle connection, for at most a minute.

**Test.** `TestSilentHTTP2ConnectionIsReplaced` in `internal/webhook`.
