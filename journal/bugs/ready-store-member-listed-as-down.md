# `GET store-members` listed a ready member as down after its restart

**Found by** an independent tester (a model), as a lead.

**Cause.** The check was one read. gRPC fails a request at once during its reconnection backoff of up to 480 ms, and a connection from before a power loss fails at its first use.

**Fix.** The check repeats a failed read until its timeout.

**Cost.** Beside a stopped member, the reply takes 1 s, as it already did beside a silent one.

**Test.** `TestRestartedMemberIsListedAsUpOnceItIsReady`.
