# A link that was slow for 3 s was paced for 30 s, and its member lost data messages

**Found by** an independent tester (a model), as a regression of [the pacing of bulk data](bulk-data-displaces-audio.md).
With 180 KB/s of messages, a receiver whose 5 Mbps fell once to 300 kbps missed 45 to 59 of 750, and got the others up to 27 s late.

**Cause.** The first slow measurement fixed the rate for 30 s, during which the backlog outgrew the room's log.

**Fix.** The first period is 4 s. It doubles up to 30 s while the link stays slow, and a fast measurement or the end of the backlog resets it.
Ending a period when batches drain at once was rejected: paced batches do so on a slow link too.

**Cost.** A link that stays slow is measured twice more in a transfer's first 40 s, and each measurement disturbs its media.

**Limit.** [A later fix](pacing-keeps-a-backlog.md) shortened the longest period to 8 s.

**Test.** `TestPacingPeriodGrowsOnlyWhileTheLinkStaysSlow`.
