# Inbound handshakes could exceed their rate

**Found by** CI on busy cores: `TestInboundHandshakesArePaced` measured 189 ms for ten turns of 20 ms.

**Cause.** Each connection's goroutine read the clock, and then took the rate limiter's lock. The limiter stores the caller's time, also if that is earlier than the last, and then credits the interval between them again.

**Fix.** The accepting goroutine reserves each turn, so the times are in order. The test is unchanged.
