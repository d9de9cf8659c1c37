# One member's undecodable video made every browser viewer rejoin without end

**Found by** an independent tester (a model). It was a regression: commit 7f5a4ee did not rejoin.

**How it showed.** A Go member sent VP8 frames with valid headers and a body that decoders refuse. Chromium and Firefox viewers restarted ICE 10 to 13 times in 40 s, and Firefox also asked for new sessions.

**Cause.** The video watermark follows the decoded frames of every listed tile. Nothing limited the rejoins for a tile that a rejoin does not help.

**Fix.** If a stream has complete frames that do not decode when a rejoin is requested, its further complete frames count as pictures. That ends when it decodes a delta frame.
It holds for one SSRC, so the next owner's video is judged by its decoded frames again. A stream whose frames stop arriving causes a rejoin as before.

| Attempt | Rejoins in 40 s, Chromium and Firefox |
|---|---|
| Always count complete frames | Not built. Video that a takeover leaves undecodable would cause no rejoin, against promise 3. |
| End the exemption when decoded frames less keyframes changes | 1 and 12. Firefox counts a refused keyframe in `keyFramesDecoded`, so that difference falls. |
| End it when that difference rises | 1 and 1, and one more each after a takeover |

The Go SDK has no decoder: it counts frames whose references it has received, whatever their body.

**Cost.** The SDK cannot tell a faulty sender from a faulty takeover, so each viewer still restarts ICE once for such a tile, and again for each new owner or slot. The tile has no pause reason.

**Tests.** The last cases of `test/web/rejoin-deadline.test.js`; they failed before the fix.

**A gap in the fix,** found by an independent reviewer (a model). With valid keyframes and corrupt delta frames, Firefox still rejoined up to 5 times in 140 s. It increments `keyFramesDecoded` before `framesDecoded`, so a sample between the two lowered the difference, and the next one raised it.
A rise by 1 directly after a fall no longer ends the exemption. After a refused keyframe, it therefore takes two decoded delta frames to end it.
