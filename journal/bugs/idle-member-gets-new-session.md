# An idle member got a new session when it sent again

**Found by** an independent reviewer (a model). It was a regression of [the fix for long outages](kept-session-unheard-after-long-outage.md).

**How it showed.** A member on the Go SDK of commit 7f5a4ee sent and received no media for 45 s, on a working path. When it sent again, it got a new session and lost 0.5 s of media. With its gateway down, its session ended.

**Cause.** Only SRTP and SRTCP counted as input, and that SDK sends neither while idle.

**Fix.** Authentic STUN counts as input. Two additions keep that from hiding a real gap:

- The first packet after an outage is usually STUN. The worker records the outage, and fails the session at the next SRTP or SRTCP packet, as before.
- A path can pass STUN and drop media. After 40 s of only STUN, each stream must continue: the session fails if its first 11 packets are refused by SRTP or jump backward. The earlier fix missed this case unless SRTCP followed.

Failing the session at the STUN packet was rejected without a run: after a partition, an old owner also receives the checks of clients that another node serves.

**Cost.** Someone who can send from a member's address can force one new session after that member has sent only STUN for 40 s, if one of its streams is still idle.

**Tests.** `TestSessionContinuesAfterItsClientHasSentOnlyChecks` and `TestSessionFailsAfterItsPathHasPassedOnlyChecksForAnAmbiguousGap` failed before the fix. The two tests that follow them cover a backward jump and STUN after an outage.
