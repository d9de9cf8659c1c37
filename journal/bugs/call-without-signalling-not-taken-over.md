# A call whose WebSockets had closed was not taken over

**Found by** an independent tester (a model), on real processes. The WebSockets closed while media flowed, and then the owner failed with the store: 0 of 500 audio frames arrived. With the store up, a standby that no client reached took over, for a gap of 1.9 s.

**Cause.** [An earlier fix](closed-client-blocks-takeover.md) counted every member with a closed WebSocket as a closed client.

**Fix.** The standby uses the owner's definition, `hasClientQuit`, which also needs the media to have stopped. A room also has media if a client has just answered the standby. All 500 frames now arrive, with gaps of 59 and 423 ms.

**Cost.** The earlier bug returns if the owner fails between a client's exit and the report that its media has stopped. The standbys then hold the same state as for a running call. That case, a delay of 100 ms, moved from the earlier test to the expected failure `TestOnlyMemberTimesOutIfTheOwnerFailsBeforeItReportsTheMediaStopped`. A delay of 1 s passes. A takeover after unanswered checks was rejected: in a partition it would time out the members of a running call.

**Tests.** The two `TestCallWithoutSignalling` tests in `internal/sfu/control`; both failed before the fix.
