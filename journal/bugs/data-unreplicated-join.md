# A member whose join was not replicated missed later messages

**Found by** an independent tester (a model).

**Symptom.** The owner failed with the store just after a join. After a second takeover, or an outage of 65 s, that member lacked an echoed message and got no notice.

**Cause.** A member loaded from the store started after the whole inherited log, including the messages of an owner that had never loaded the roster. Messages that expired before the load were not recorded for it.

**Fix.** An owner that has not loaded the roster replicates the last serial of the latest owner that had, and such a member starts there. If the log has expired past that serial, the member gets a `dataGap`. Deriving the boundary from the epoch in an index was rejected: replacing a standby raises the serial past that standby's epoch.

**Cost.** One more field between nodes. The notice also appears if the expired messages were addressed to others.

**Test.** In `internal/sfu/control`: `TestMemberWhoseJoinWasNotReplicatedMissesNoLaterMessageSilently`.
