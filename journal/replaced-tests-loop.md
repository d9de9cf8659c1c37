# Tests deleted or changed with the code for servers of 7f5a4ee

Every node of 59a92dc7 and later offers a beacon to a client that sends `acceptsBeacon`, as both SDKs always do.
The SDKs' code for a session without one is gone. Nodes still serve clients that do not send that field.

| Test | Change and reason |
|---|---|
| `sdk`: `TestSessionWithoutBeaconRejoinsOnlyWhenPacketsStop`, `TestOwnerWithoutBeaconReplacesSessionThatHasOne` | Deleted: no supported node makes such an offer |
| `rejoin-deadline.test.js`: the environment "on an older node", and "an older node's offer for a session with a beacon is refused" | Deleted likewise. The environments in which a page cannot read its beacon stay. |
| `watchdog.json`: "a node without beacons gets no repeated request" | Deleted likewise |
| `load`: the last check of the merge test, which accepted records without `ParameterDigest` | Deleted: only a generator of 7f5a4ee wrote those |
| `alerts.test.yaml`: the cases of `SteadycallStoreWithoutRedundancy` | Their members now also export `steadycall_store_members`, as those of 59a92dc7 do. The expected alerts are unchanged. |
