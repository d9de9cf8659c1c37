# The simulator opened signalling connections one round trip too fast

**Found by** a comparison with separate machines at a0b6490 ([session-setup.md](../session-setup.md#the-simulator-was-one-round-trip-too-fast)). At a round trip of 100 ms, `sim` acknowledged a join after 231 ms, although that takes three round trips.

**Cause.** The simulator's network adds the uplink's delay itself, and the modelled TCP and WebSocket handshakes did not pass through it. Every join and every change of gateway was too quick.

**Fix.** The handshakes wait for that delay too. `load` is unchanged.

**Cost.** Simulated join times from before this fix are about one round trip too low, and every seed has a new timing. That exposed [a false takeover](new-client-reports-silence.md).

**Test.** `TestJoinIsAcknowledgedAfterThreeRoundTrips`.
