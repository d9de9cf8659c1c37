# `load --url` took speech that was still queued for an outage

**Found by** an independent tester (a model), in a review of [the rule on speech](load-passes-inbound-outage.md), which caused it.

**How it showed.** A speaker's uplink had a queue of 5 s, which a TCP flow filled until the end. The healthy run was invalid, for "no media" in its last 3.7 s.

**Cause.** The rule counted speech up to the end of the record, including what the emulated uplink had not yet delivered.

**Fix.** Speech does not count within the uplink's queue limit and delay before the end of the speaker's or the listener's record.

**Results.** The original case passes, and the earlier inbound outage of 4 s is still invalid, in one run each.

**Cost.** An inbound outage that lasts until a record's end must be that much longer to count: 0.3 s and the delay by default.

**Test.** Three new cases of `TestLossOfAllSpeechIsAnOutage`.
