# After a takeover, IPv6 receivers got 114% of their estimate

**Found by** an independent tester (a model).

**How it showed.** On 190 to 340 kbps over IPv6, half of the 2 s windows after a takeover exceeded 110%.

**Cause.** A session fixed its header size when it got its keys. A standby has no selected pair then, so it charged IPv4 and UDP for good. A later move to TCP or to another family was missed too, and TLS was charged as plain TCP in the family of the node.

**Fix.** The header size follows the selected path. A TLS connection states its own: the family of the client, a TLS 1.2 record and a TURN Data indication. Counting the real framing of each packet was rejected, since the TURN library does not expose it.

**Cost.** A client that binds a TURN channel over TLS 1.3 is overcharged by about 40 bytes a packet. The acknowledgements and retransmissions of the kernel on TCP are still not counted.

**Tests.** `TestInheritedSessionChargesTheHeadersOfItsPresentPath`, `TestTunnelHeaderSizeFollowsTheClientsAddressFamily`.
