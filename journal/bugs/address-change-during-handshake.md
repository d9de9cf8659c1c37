# An address change during the handshake delayed media by 2 s

**Found by** the fault search of a0b6490 ([rare-misses.md](../rare-misses.md#rejoins-that-came-late-or-never)). In the product, 4 of 50 instants of a join showed it in `sim`.

**Cause.** The node doubted its pair only if a check from another address came after 200 ms of silence, and followed only SRTP. A client in its handshake sends neither, so the DTLS flights went to the old address until a keepalive failed.

**Fix.** The node remembers such a check, and tests its pair once that has been silent for 200 ms. During the handshake, DTLS from another checked pair moves the path as media does.
DTLS is not authenticated at that point, but the pair is: it has answered a check with the session's password.

**Cost.** A further check of the pair after such a change. No format changes.

**Tests.** `TestAddressChangeDuringHandshakeDelaysAudioByUnderOneSecond` and `TestOwnerFollowsAddressChangeThatDirectlyFollowsTraffic`.
