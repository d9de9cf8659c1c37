# A late DTLS datagram of a replaced session failed the next handshake

**Found by** a review and an independent tester (models). It explains the 2,607, 153 and 138 handshakes that failed on a signature in three large runs.

**Cause.** The Go SDK kept its UDP port for every session, and a DTLS datagram does not name its session. A delayed ClientHello of the replaced session entered the new handshake, so the client signed another random value than the node's.

**Fix.** Each session has its own port, as in a browser. The synthetic clients do the same, and lose what their link still holds for the old port.
The review proposed to accept DTLS only from a pair that has answered a check. That covers delays that keep the order, but not a late datagram behind a new response, nor the client's own late flights at the node.

**Tests.** `TestEachFurtherSessionHasItsOwnPort` and `TestSocketReceivesNothingOnItsPreviousPort`.
