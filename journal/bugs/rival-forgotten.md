# The next owner confirmed a removal that a cut-off standby lacked

**Found by** a developer (a model), as the remainder of [an earlier fix](end-confirmed-beside-rival.md). With real processes: stop three of five nodes and a gateway, end the room (503), terminate its owner, and repeat the end (404).
A sweep over the times of partition, request and owner's exit also gave a first answer of 200.

| Cause | Fix |
|---|---|
| The doubt was in the owner's memory | The header's `rivals` names the lost nodes and gateways. A later owner answers 503 until those nodes say that they do not hold the room, or those gateways have been back for 3 s. |
| After 10 minutes the owner released the room or forgot the gateway, and the log lost the leave | The record outlasts all three, and the gateway reads it before each 404 |
| An owner that had lost its clients refused the request, and the next one accepted it | That state is recorded without a request too |
| The owner left within 600 ms of the partition | The next owner asks the standbys that its claim replaces, and those in the header's `failedStandbys`. A draining owner keeps an ended room for 3 s. |

**Cost.** Two header writes for each such room, a header read for each 404, and up to 3 s of a drain. If the lost nodes and gateways never return, an end of that room, and a removal or mute of
its earlier members, takes effect but answers 503 for 24 hours. An owner of 7f5a4ee drops the record.

**Still open.** The record expires after 24 hours, and the answer is then 404: `TestRepeatedEndIsUnavailableAfterADayOfPartition`. A node that was replaced for good and one that is still cut off
both send nothing, so any limit is wrong for one of them. Without a limit, one crashed host would keep a room's name answering 503 forever. [No fix keeps the other promises](end-confirmed-after-a-day.md).

**Tests.** `TestRepeatedEndIsUnavailableAfterTheOwnerHasDrained` and `rival_record_test.go` in `internal/sfu/control`.
