# The loss of another standby made an owner forget a rival

**Found by** a developer (a model), in virtual time, while testing [another fix](earlier-lost-host-prevents-confirmation.md). It was not run on real processes.
A standby was cut off with a gateway and a majority, and took a room without media. The rest of that majority was reconnected, and another standby restarted. A removal then answered 200, although the first standby was still an owner.

**Cause.** Each loss of a holder replaced the result of the earlier one, and the nodes that were down by then were no majority. A standby that has taken over no longer needs its majority.

**Fix.** A later loss only adds to a result that is over 4.5 s old.

**Cost.** After a crash of such a majority, the 503 no longer ends by chance at the next loss.
A reviewer (a model) showed that with real processes: two hosts crash, one returns, and two other nodes restart later. Requests answered 503 in 5 of 5 runs, and in 0 of 4 before. Without the later restarts both versions answer 503.
It is not repaired, and `TestEndIsConfirmedAfterOneOfTwoCrashedHostsHasReturned` is its expected failure. The later restarts say nothing about the absent host, so ending the 503 at one restores the false 200.
Trusting an orderly close or a new incarnation was not built: it would answer 200 behind a proxy that closes connections, or after a restart beyond the partition.

**Test.** `TestLossOfAStandbyWithoutAMajorityKeepsTheEarlierRival`.

**Still open.** The header gets the record only at the first request. If the owner drains or restarts at once before that, its successor sees no lost majority: `TestRivalWhoseMajorityHasReturnedOutlastsAPromptRestartOfTheOwner`. A longer downtime is [a separate bug](successor-forgets-lost-holders.md), which is fixed only while the rival is registered.
Writing the record once a part of the majority has returned was tried, and passed the test with the longer downtime. But after a crash of two hosts of which one returns, the ends of later meetings then answered 503: `TestLaterMeetingIsEndedAfterOneOfTwoCrashedStandbysHasReturned`.

**Later.** That standby [no longer serves without its majority](rival-serves-without-its-majority.md). The answer is still 200.
