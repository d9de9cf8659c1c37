# The claims of ended rooms delayed joins

**Found by** an independent tester (a model).

**How it showed.** The webhook receiver answered 503 while 6,000 meetings ended. Each later drain or crash delayed the joins and leaves of running calls by 3 to 5 s, against 0.2 s.

**Cause.** An ended room keeps its owner while it has undelivered events. A new owner claimed all of them at once, and each claim is followed by an appointment of standbys. Every other transaction waited behind those.

**Fix.** A node runs at most 16 claims of rooms without members at a time (`control/claim_queue.go`). A join, resume or request for such a room starts its claim at once.
A low priority in the store's client was not built: reads have no priority, and the backlog would still sit in Raft's log.

The tester's script, once, on three cores: the longest join or leave took 0.79 s at a restart and 0.59 s at a crash, against the tester's 3.9 and 4.1 s. No event was lost. The nodes had a limit of 5,000, since a first try was refused a join at the default while it created the rooms.

**Cost.** Those rooms' events continue later: about 25 rooms a second, counted for a store whose claims take 0.6 s across regions. Until its claim, a room gets no new standby.

**Test.** `TestEndedRoomsThatAwaitTheirWebhooksDelayNoJoinAfterACrash`.
