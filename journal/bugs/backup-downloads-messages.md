# `backup` timed out on the data messages that it omits

**Found by** an independent tester (a model).

**Symptom.** After two minutes of chat at 1.9 MB/s, a backup over 20 Mbps failed with a timeout. An election of the store also failed one.

**Cause.** It read every key in one transaction, twice, and filtered afterwards. It repeated no read.

**Fix.** The checks read everything but the rosters. The rosters follow once, at the checked revision, in ranges that leave out the messages. A failed read is repeated for 5 s. The tester's backup now takes 3 s. See [bounded-work.md](../bounded-work.md).

**Tests.** `TestBackupReadsOneRevisionWithoutItsDataMessages`, `TestBackupRepeatsAReadDuringAnElection`.
