# A browser that could not reach its node was not told why

**Found by** a developer (a model), with an nftables rule between Chromium and its room's owner.

**Symptom.** The roster and the chat worked. The page said "Reconnecting…" without end, for the first seconds beside "Good connection", and the application got no `error`.

**Cause.** The SDK replaced each session that failed to connect, and reported only the start of the rejoin.

**Fix.** An offer of a further session proves that signalling works. If no session has connected for 4.5 s by then, the room emits the error `media-unreachable`, once for each outage.
The page then says that nobody hears or sees the member, and shows no good or fair quality during a reconnection. The Go SDK is unchanged: `Rejoining` without a later `SessionConnected` already says this.

**Open.** The room [now moves](one-client-cannot-reach-owner.md) for such a client. The quality reads `good` for the first 5 s of such a join.

**Cost.** Applications get one new error code.

**Test.** "sessions that do not connect cause one error" in `test/web/rejoin-deadline.test.js`. In Chromium the page's message came 4.9 s after the join.
