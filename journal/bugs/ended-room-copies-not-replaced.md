# Crashes, one at a time, removed every copy of an ended room

**Found by** an independent check (a model), in 5 of 160 runs that later lost the store.

**Cause.** Only an owner replaced copies, and an ended room has none.

**Fix.** Each copy lists its holders. Every 2 s the first running holder adds peers until there are three. Sending every copy to each restarted peer was rejected:
a rolling restart would spread all of them to all nodes.

**Cost.** One message to each holder of each such room after a crash.

**Test.** `TestLogOfEndedRoomOutlivesSuccessiveCrashes`.
