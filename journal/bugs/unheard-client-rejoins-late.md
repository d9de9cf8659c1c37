# A client that its node did not hear rejoined late

**Found by** a developer (a model), with a firewall that drops only a member's outgoing UDP.

**How it showed.** The member's rejoin started after 1.6 s, and after 3.5 s without a microphone.

**Cause.** The node needs 0.7 s to take a client for offline, and then holds its watermarks at its last packet. The client's had risen through those 0.7 s, and never fall.

**Fix.** A bit in the beacon lowers them. The node sets it while the client is offline and also owes feedback, so that one lost packet of an idle microphone does not count.
The rejoin now starts 0.9 s after the last packet, or 2.8 s without a microphone. The previous release's SDKs ignore the bit, and keep the old times.

| Option | Verdict |
|---|---|
| Always hold the watermarks at the client's latest packet | Not built. They would be up to 400 ms old when a node fails, and many takeovers would cause a rejoin. |
| The node sends `rejoin` by signalling | Not built. That message announces a new session, and fails together with the gateway. |

**Cost.** An outage of only the uplink now causes a notice to the application from about 0.8 s, as one of both directions does, and not from 1.6 s.
Two runs of `peak.yaml --scale 0.25` with a crash were unchanged, without any rejoin.

**A race that it exposed.** In `TestOutageOfTheDownlinkDuringARejoinKeepsTheSession`, a request now arrived 80 ms after the path had returned, and before its media. The node replaced the session, since the path
answered and the client seemed offline. It now does so only once the path has been unchanged for as long as a path test takes.

**What remains.** Chromium keeps sending over UDP after the ICE restart, so it is heard only in a new session. That time was not measured again.

**Tests.** `TestMemberWhoseOutgoingDatagramsAreDroppedRejoinsWithinOneSecond`, and two cases in `protocol/testdata/watchdog.json` for both SDKs.
