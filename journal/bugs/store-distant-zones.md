# The store did not form across distant zones

**Found by** an independent tester (a model). With round trips of 167 to 250 ms between members, none was ready after 60 s. On a store that had formed, distant nodes' requests timed out.

**Cause.** A poll had 500 ms, and a new connection needs three round trips. The timeout closed the connection, so each poll began again. Every other timeout was fixed too.

**Fix,** as in a0b6490. A poll's request runs on for 3 s, which completes the connection and measures the round trip. The members' timeouts add a number of round
trips, and a client's adds twice the latency of its probes. Each measurement is the least of the last three, so a stall lengthens nothing.
Longer fixed timeouts were rejected, because they would slow every failover on a local network.

**Cost.** None on a local network. etcd fixes its election timeout at its start, so a member keeps the one that it measured then.

**Test.** `TestStoreAcrossDistantZones`.
