# A member who had left stayed the dominant speaker

**Found by** an independent tester (a model). A talker muted and then left, and `dominantSpeaker` still named that member. The Go SDK passed on the same list.

**Cause.** The server's list of speakers is not ordered with the roster, and the SDKs resolved it only on arrival. For the same reason a speaker whose join arrived later was missed.

**Fix.** Both SDKs keep the latest list, and resolve it again when the roster changes. A fix in the node alone would leave the race between the two messages.

**Cost.** None.

**Test.** `TestSpeakersAreMembersOfTheRoster`, and "the speakers follow the roster" in test/web/room-reports.test.js.
