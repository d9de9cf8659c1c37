# A gateway that had not read the registry denied that nodes exist

**Found by** an independent tester (a model). After a restart during a store outage, a gateway answered 404 to `POST drain` of a running node, and `[]` to `GET takeovers`.

**Cause.** Only `GET nodes` checked whether the registry had been read. `GET takeovers` also discarded each node's error.

**Fix.** Both answer `unavailable` until then, and `GET takeovers` also does if a node that is up does not answer. The tester's script passes.

**Cost.** The list of takeovers can fail once as a node fails.

**Tests.** `internal/admin/operations_test.go`.
