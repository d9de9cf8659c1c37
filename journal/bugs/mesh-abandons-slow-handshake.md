# An overloaded cluster abandoned its own TLS handshakes

**Found by** a run of 400 nodes on one saturated machine, whose logs had 73,000 failed handshakes ([failure-detector.md](../failure-detector.md#real-processes)).

**Cause.** One timeout of 2 s covered the TCP and TLS handshakes. A busy peer's kernel accepts at once, and its process answers later. The peer then computed handshakes that their diallers had given up, and each redial queued behind those.

**Fix.** The 2 s cover only TCP. The peer's idle timer of 5 s ends a TLS handshake, as it already did on the accepting side. The simulator's model of the mesh has the same rule.
Doubling the timeout after each failure, as a0b6490 did, needs state for each peer, and was not carried over. So a peer that needs over 5 s is still given up.

**Cost.** A new connection to a hung process fails after 5 s, not 2 s. The overload of 400 nodes was not repeated.

**Test.** `TestHandshakeThatOutlastsConnectTimeoutCompletes`.
