# The checker blamed a node for packets that the network had delayed

- **Found by** an independent tester (a model), who reproduced finding 11 of [scale-regions.md](../scale-regions.md) on one machine.
- **How it showed:** with a fifth of the datagrams delayed by 3 to 8 s, the report had about 800 violations of promise 2 and 23 of promise 4. With those datagrams dropped it had none.
- **Cause:** the history of nonces had 256 indexes, and took every older one for a reuse. The window of promise 4 could not go back, so a late packet counted in the newest millisecond,
  and its old estimate and send time replaced the newest. After a second with only RTCP, the window also moved on by the local clock, and a whole backlog then fell into one millisecond.
- **Fix:** the history covers the 32,768 indexes that a sequence number can denote. Packets wait 33 s in order of their send times before they enter the window.
- **Rejected:** ignoring late packets, or calling such a run invalid. The first hides an overrun of up to the delayed share, and the second loses a run on hundreds of machines to one of them.
- **Cost:** 4 bytes a packet, up to 128 KB a stream, and 16 bytes for each packet of the last 33 s.
- **Still by arrival:** RTCP, STUN and resends of audio have no send time of their own. A backlog of those alone could still fill a window.
- **Tests:** `delayed_packets_test.go` in the checker.
- **Rerun:** the tester's case now shows no violation.
