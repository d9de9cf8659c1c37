# A keyed `send-data` was delivered twice within its minute

**Found by** an independent tester (a model), in a room whose messages exceeded 4 MiB between a request and its repetition.

**Cause.** Only the retained messages had the keys, and the history drops those beyond its size at any age.

**Fix.** The summary of the expired messages keeps the ID of each such message for the rest of its minute. A stored result, as for a refusal, was rejected: it would commit before a message that waits for the budget.

**Cost.** Up to 3,200 IDs, or about 150 KB, in the summary of a room that exceeds both its history and 50 such requests a second.

**Test.** `TestKeyOfAMessageOutlastsTheSizeOfTheHistory` in `internal/sfu/moderation`.
