# Echoed messages are lost although a standby survives with them

**Found by** an independent tester (a model), with real processes, in 6 of 6 runs, and also on 7f5a4ee. Every process except one node was killed, and restarted 7 s later.
In each room of which that node was a standby, a member that had been offline got `dataGap` instead of 5 echoed messages.

**Cause,** from the code and the log. The standby has no witness, so its grant expires and it archives the log. The recovery asks only the previous owner and the store.

**Fix.** Before it reads the store, a new owner that lacks the history asks each standby of the header that it replaced, for the log of that grant.
The proof of a complete log is that of a takeover: it has reached the header's `fencedSerial`. A log without that proof is delivered too, followed by `dataGap`.

| Case | Rule |
|---|---|
| The standby has declined its expired grant, or was released | Its log proves nothing, because the owner then echoes without it and without a store write |
| A fenced standby takes over, and the other has the messages | The same request. That standby archives its log before the new owner's entries replace it. |
| The new owner fails while it waits | [The header](newcomer-misses-messages-without-notice.md) lists the grants that it awaits, so its successor asks them |

Keeping the grant beyond its 3 s was rejected: the standby would take over with an outdated roster and sessions.
The tester's script lost the messages in 9 of 12 rooms before the fix, and in none after it.

**Cost.** Messages and joins also wait for a silent standby, within the same limits as for the owner. A standby of 7f5a4ee does not answer, so messages then wait 30 s.

**Limits.** A log is kept for 60 s. Resets that cut a standby off from every gateway look like its exit, and an owner without the store then echoes without it. If only that standby survives, `dataGap`
depends on a member that resumes with the missing index, as after a takeover.

**Tests.** `sole_survivor_test.go` and `TestTakeoverDuringAnInheritanceFetchesTheEarlierOwnersLog` in `internal/sfu/control`.
