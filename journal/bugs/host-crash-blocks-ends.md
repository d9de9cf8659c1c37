# A lost standby was judged for the whole room, and not for each member

**Found by** a developer (a model), with [two sweeps](../confirmation-evidence.md).

| Symptom | Cause |
|---|---|
| With real processes, one of three hosts crashed, and 14 rooms were ended in the next 5 s. Nine still answered 503 after 10 s. | Only a member that still sent media could clear a standby, and an end leaves none |
| A removal was confirmed while a standby served two members beyond a partition, or [two replaced ones](earlier-replacement-enters-rival-record.md) | One member that still sent media cleared it for all |

**Fix.** A removal or end first waits for the standbys to answer. If one is lost, it waits until the sessions show which clients were lost with it. Each member is judged at its leave, or 4.5 s after the loss, and the doubtful ones enter the header's record.
A client that resumes or asks to rejoin is on this side, and leaves the record once its member has left. A leave that the standby has acknowledged does not count.
With real processes no room answers a lasting 503, after an exit or a hang of the host.

**Cost.** A round trip to the standbys before each removal and end. Just after a standby's loss, a removal takes effect up to 0.9 s later and an end 1.5 s; both up to 2.3 s with 20 gateways.
Members who vanish or reload as a standby crashes with a gateway are now recorded, as they were for an owner. A first version delayed removals by 1.5 s too, which an existing test refused.

**Tests.** `confirmation_sweep_test.go` and `rival_evidence_test.go`. One case of `TestLostStandbyDoesNotPreventTheRemovalOfLaterMembers` required 503 for a member that is now shown to be with the owner.
Its client is offline now, with the same assertions, and `TestRemovalIsConfirmedAfterAHostCrashIfTheOnlySenderStays` has the former schedule.
