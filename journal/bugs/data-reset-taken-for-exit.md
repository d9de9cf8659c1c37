# An owner took a reset connection for its standby's exit

**Found by** an independent tester (a model).

**Symptom.** Behind a firewall that resets connections, the old owner echoed 40 messages that its successor lacked.

**Cause.** Any connection that closed within 1.5 s of the last reply counted as an exit, so the owner stopped waiting for a standby that held a valid grant.

**Fix.** The owner asks every gateway that it heard until then to probe the standby. Only if all find the connection closed does it count as an exit. Otherwise the standby counts as silent. Treating every exit as silence was rejected: each crash would delay chat by 3 s, or for a whole store outage.

**Cost.** After a standby's exit, messages wait for one probe by each gateway, up to about 300 ms. If a gateway fails at the same time, they wait about 3 s and for a store write.
Resets that separate a standby from the owner and from every gateway still look like an exit; [the next owner then fetches the log](data-unclaimed-takeover.md).

**Test.** In `internal/sfu/control`: `TestResetConnectionDoesNotCountAsTheExitOfAStandby`.
