# A full gateway refused the retry of a committed join

**Found by** an independent tester (a model), from reading, and reproduced in virtual time. The client got `no-capacity` while its member was in the roster.

**Cause.** The gateway applied `gateway.max_connections` to every attempt of a join.

**Fix.** For an attempt after the first, a full gateway asks the owner whether the join was accepted, as it does for an expired token.

**Cost.** One request to the owner for each such retry. If the owner does not answer, the client gets `unavailable` after 6 s.

**Test.** `TestFullGatewayAcceptsRetryOfCommittedJoin` in `internal/gateway`.
