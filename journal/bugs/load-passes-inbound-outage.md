# `load --url` passed an outage of the nodes' inbound media

**Found by** an independent tester (a model).

**How it showed.** With UDP to every node dropped for 4 s and no `--fault-at`, the run printed PASS at 16% audio loss.

**Cause.** An outage was a time without any packet, and a node that receives nothing still sends reports.

**Fix.** It is also an outage if the others speak for over 3 s and none of it enters a participant's downlink. Speech does not count before the speaker has media, on its slow link, or for 5 s after that or after a declared fault of its node.
The record of on-time audio was not used: on a link with a delay of over 400 ms it is empty in a healthy run.

**Results.** The original case is invalid in 2 of 2 runs. On real processes, 7 of 7 controls pass: lossy links with outages and churn (3), a pause of 2.5 s, a declared pause, isolated clients and new addresses.
In `sim`, the new rule flagged none of 18,004 participants: those of seven bundled scenarios, and 2,503 in a scenario with up to 20% loss in bursts, round trips of 900 ms and one-way outages.

**Cost.** One comparison for each spoken frame in the load generator.

**Tests.** `TestLossOfAllSpeechIsAnOutage` and `TestOnlyLongGapsInForwardedSpeechAreRecorded`.
