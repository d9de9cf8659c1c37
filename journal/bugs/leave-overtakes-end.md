# A leave overtook its sender's end

**Found by** an independent tester (a model), as a regression of [the held end](end-overtakes-own-messages.md).

**Symptom.** A host sent messages, `end` and a leave without awaiting them. The meeting stayed open in 9 of 10 runs.

**Cause.** The last echo released both. A gateway reads the room before it forwards a command, and forwards a leave at once, so the owner refused the end of a former member.

**Fix.** Both SDKs hold a leave while an end has no result. Sending the end at once would have lost the messages again.

**Later.** A page that unloads, a browser's leave after 3 s without progress, and Go's `Abandon` cannot wait. They lost the end until their leave [carried it](../last-requests.md).

**Tests.** `TestLeaveWaitsForTheResultOfAnEnd`, and `test/web/membership.test.js`.
