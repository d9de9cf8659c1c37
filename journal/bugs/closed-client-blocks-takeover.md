# A member whose client had closed stayed listed for three minutes

**Found by** an independent tester (a model). A room's only member closed its client, and the owner's host then crashed silently. The member stayed listed for 178 s.

**Cause.** A standby takes a room from a silent owner only after a client has answered its check. It expected that answer from a closed client too, and discarded the room after 3 s. The scan adopts a room only after its owner has been unregistered.

**Fix.** A member whose connection the owner has seen close, [and whose media has stopped](call-without-signalling-not-taken-over.md), is not expected to answer. A room of only such members counts as one without media, so its standby needs that kind's proof against a partition.

**Cost.** Such a room waits for the proof that rooms without media need. No speed was measured.

**Test.** `TestOnlyMemberTimesOutIfTheOwnerFailsSilentlyAfterItsClient`. On real processes the member was still listed after 60 s, and now leaves about 30 s after the close.

**Open.** If the owner has not seen the close, its standbys observe what a partition around the owner and its clients would show. A takeover would time out the members of a running call, so it was not tried. `TestOnlyMemberTimesOutIfItsConnectionEndsAsTheOwnerFails` is expected to fail.

The first test of that, `TestOnlyMemberTimesOutIfItsClientFailsSilentlyWithTheOwner`, passed and is now an ordinary test: a gateway that still has the client's connection gets the room a new owner after 4 s. In the model:

| Case | Time until the member is removed |
|---|---|
| The client fails silently, and the owner is healthy | 45 to 47 s: 15 s until the gateway closes the connection, and then 30 s |
| The owner hangs too | 47 s |
| The connection also closes, or its gateway hangs or exits, 4 or 6 s later | 35 to 42 s |
| The same within 3 s | 150 s |
| The client exits 0.1 s before the owner hangs | 95 to 145 s, depending on the scan's phase and the header's age |
