# One room filled or blocked the webhook queue of others

**Found by** independent testers (models). Events were dropped at 4,096 waiting, where 32,768 were documented, and a room that got status 500 held up an eighth of the others.

**Cause.** A hash of the room's name chose one of eight queues of 4,096, and each queue retried its oldest event in place.

**Fix.** Each room has its own queue, with no limit on its length. A node makes 8 requests at once, but one that has lasted 250 ms
no longer counts, so rooms for which the receiver hangs cannot take every request. Separate pools for first attempts and retries were
considered; they would not help against a receiver that is slow but succeeds.

**Cost.** A slow receiver can get up to 160 requests at once from a node, and never more than one for a room.

**Tests.** `TestBacklogOfOneRoomIsKeptAndDelaysNoOther` and `TestHungRequestsDoNotBlockOthers`.
