# A removal was confirmed beside nodes that were cut off without a gateway

**Found by** an independent tester (a model), with real processes: for an owner among 60 nodes, and for both standbys.

**Cause.** Only a lost gateway counted as a sign of a partition. [The first fix](cut-off-owner-keeps-forwarding.md) stopped the cut-off node's media, and was undone.

**Fix.** Clients are a sign too. After a crash, a client arrives, asks to rejoin, resumes or closes its connection. If a holder falls silent, and two members lose their media with it and do none of that, they enter the header's record.
The return of a gateway does not end such a record. No media is stopped. Both scripts get 503, and the one for three nodes also does for a request at the instant of the partition.

**Failed attempts.** The first version needed a takeover. If every client is hidden there is none, and the room is claimed without a replica: 113 of 1,000 cases were still wrong.
The second recorded nodes that had restarted and were up, which kept their rooms in the store.

**Cost.** If two members vanish for good just as a node fails silently, that meeting's end answers 503. After a claim without a replica, so it does if they vanished in the 15 s before.

**Still open.** Resets, and a failure of the remaining owner: see [the comparison](../confirmation-evidence.md#what-stays-open). By the code, the sign is also lost if the gateway closes those connections first, as after 4 s without an owner, or if it runs 7f5a4ee when the owner is lost.

**Tests.** `TestRemovalIsUnavailableWhileAnOwnerWithoutAGatewayServesTheMember`, `TestRemovalIsUnavailableWhileStandbysWithoutAGatewayServeTheMember`, `TestRecordOfARivalWithoutAGatewayLastsUntilItAnswers` and `TestNoRequestIsConfirmedWhileALostHolderServesTheMember`.
