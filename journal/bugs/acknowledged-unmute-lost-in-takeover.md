# A takeover during a store outage undid an acknowledged unmute

**Found by** an independent tester (a model). The owner committed an unmute, its replication was cut for 250 ms, and a standby took over while the store was paused.
The speaker was inaudible until the store returned, and nobody rejoined.

**Cause.** A new owner forwards by its replica until it has loaded the roster. The `ack` does not wait for the standbys, and the SDKs repeated only unacknowledged updates.

**Fix.** After each `joined`, both SDKs repeat their latest `sequence` with their present state. An owner that has that `sequence` changes nothing.
An administrator's mute holds: the state omits a muted source, and a replica that has the mute also has the earlier update. The Go SDK reports no second `Acknowledged`.
The tester's script then heard the speaker during the outage. The JavaScript case ran only in a unit test.

**Cost.** One `update` and `ack` for each `joined`, for a member that has ever changed a source. They cause no store write.

**Limits.** The speech returns only once the speaker's gateway has reached the new owner, and the beacon does not cover that wait. The SDKs of commit 7f5a4ee do not repeat the update.

**Tests.** `TestAcknowledgedUpdateIsRepeatedAfterJoinedWithoutItsMutedSources` and `test/web/local-sources.test.js`.
