# A keyed `end` or `remove` that had no leave to stage stored no key

**Found by** an independent tester (a model), on the first fix.

**Symptom.** Another end or the member's own leave overtook the request, which answered 200. Its repetition then ended the next meeting, or removed the readmitted member.

**Cause.** A key was stored only in a roster change.

**Fix.** Such a request stores its result beside the room's cancellations, for 10 minutes. That covers a 404 too.

**Tests.** `TestKeyedRequestThatStagesNoChangeIsRecognized`.

**Limit.** The same tester repeated a keyed `send-data` after the room had been empty for 12 s, and the new member got it. Its key is in the data log, which is deleted with the texts when the room is released. A stored result for each message would add up to 3,000 records to a room, so the manual states the limit instead.
