# The JavaScript SDK on fixed slots

## Problem

A browser has fixed receive slots, and the server moves members between them and replaces every SSRC at a takeover. An
application expects one stable track for each member. Signalling and media reach the browser separately, so either one alone
would at times put a member's picture in another's tile.

## Slots to tiles

| Option | Result |
|---|---|
| Follow the Slots message alone | Not built. The message precedes the picture by the jitter buffer, about 300 ms on a lossy link, during which the slot still shows its previous member. |
| Draw each slot to the canvas of its CSRC's member | Not built. Exact, but it copies every frame, and `attach(video)` would need a captured canvas stream. |
| Play a slot only while the message and the CSRC of its last keyframe agree; otherwise pause the element | Chosen. The element keeps its last frame, and the browser's own rendering and lip sync stay in use. |

One race remains: if the message is later than the picture, the CSRC is noticed by a 100 ms poll. The test samples the pixels of five
tiles at every display frame through five changes of speaker, and has seen no wrong picture.

That test found the one serious defect. To avoid a black frame, a tile keeps its MediaStream and swaps the track in it. The first
version added the new track and then removed the old one. Chromium follows that; Firefox freezes the tile for good. Every
call test had passed, because with three members or fewer no tile changes its slot. Removing first works in both; Firefox then sometimes shows one black frame.

## What the browsers did to the descriptions

- Chromium resets `active` on every encoding at each offer. A paused 720p layer came back at each ICE restart and each takeover,
  seen in `getParameters` before any server existed. The SDK marks paused layers `~rid` in the offer that it applies.
- Chromium answers without audio NACK, although it implements it. The SDK adds the line.
- Applying a takeover's offer with 18 video slots took 85 to 90 ms in Chromium (35 to 45 ms of it `setRemoteDescription`) and
  25 to 40 ms in Firefox, and up to 270 ms in Chromium on a loaded machine. An echo prototype with few m-lines had needed 8 to 26 ms.
  Audio plays before the answer is applied, so it was left.

## The watchdog on a busy CPU

[watchdog.md](watchdog.md) has the rule. With three clients on 2 shared cores, one rejoined after both takeovers although media was arriving.
Reading the code gave two causes: the statistics were judged by the time of their delivery and not of their request, and
the watchdog learned of a takeover only once the offer had been applied, while the new SSRCs were not yet counted as media. Both were
changed together; five runs on 2 shared cores then had no rejoin. The test's camera became cheaper at the same time, so the fixes' own share is not known.

The suspicion that polling `getStats` every 100 ms was the cost was wrong: a call takes 2 to 5 ms, and stopping the polls took three
clients with their cluster from 2.87 to 2.76 cores. Rendering at a quarter of the pixel density saved nothing either. A 288p camera at 10 fps,
in place of 360p at 15 fps, gave 2.1 cores.

## Firefox loses statistics requests

Two of 24 transport tests hung for three minutes inside a call to Firefox's page, while its media went on. In an experiment that called `getStats` every 8 ms through 15 joins,
one promise never settled although later ones did. The path monitor awaited each request before the next, so one such loss would have stopped the watchdog for the rest of the session.
It now repeats a request every 200 ms and takes the first answer. A timeout that discards the late answer would get no sample at all on a busy CPU.

## Differences from the Go SDK

A side-by-side reading found five that had no reason. The JavaScript SDK now does as the Go SDK does: it ignores the roster of a repeated `joined` that is not newer, completes a join in flight before it leaves,
reconnects after a fatal error about one message, replaces a connection that is not attached within 10 s, and pings every 5 s instead of every second.
Two remain. It does not pace `update` messages, and `disconnect()` rejects the data messages that are still queued, where the Go SDK sends them first.

## Firefox and loopback

Firefox formed no candidate pair with a cluster on 127.0.0.1. An early check had seemed to show that it did; those packets came from
a Chromium that was still open. Its ICE stack never pairs a loopback address with another kind. `media.peerconnection.ice.loopback` alone
changed nothing, nor did `force_interface`: without a capture permission Firefox gathers only the default route's address, and
a fake device with the prompt disabled does not count as one. The preference together with a granted permission works.

## Data messages

The server accepts only the next sequence number, so one refused message would block all later ones, and a burst beyond the rate
limit would close the connection. The SDK therefore checks every limit before it assigns a number, and paces messages below the gateway's rate.

## The tests' cameras

To fit 2 cores, the three-client fault test had been cut from 360p at 15 fps to 288p at 10 fps, with less rendering, on every machine. That eased
a test after it had failed. Its original workload is back on every machine: with [watermarks](bugs/js-rejoin-waits.md) it passed 20 of 20 runs on 2 cores, with audio gaps of at most 678 ms. The other browser tests still use 10 fps, not the first 15.

## The first keyframe after a takeover

On a short round trip the new owner's keyframe can arrive before the browser has applied its offer. The browser acknowledges the packets and discards them, so only its PLI reports the loss.
In 1 of 66 transport tests Chromium sent 11 PLIs and had no picture for 3.3 s: the sender had already had the two requests that a new owner may use for recovery. We did not establish why the second
keyframe did not help. Two earlier Firefox gaps of 3.7 and 4.2 s may be the same case. For 2.5 s after a takeover a node now answers a PLI from its cached chain, which needs no request.

The table in docs/browsers.md is the first run after that change, at e71eeb4. Earlier runs were worse. At 150 ms and 5% loss, 6 of 82 of Firefox's video gaps after a hang or a drain exceeded 1.2 s in three runs with added
logging, and 2 of 15 in one without; the longest was 2.5 s, while one sender's video did not reach the new owner. That did not recur, and its cause is not known. Firefox names a new stream's SSRC some frames late, so its video gaps are upper bounds.

## A selected pair is not a takeover

When its TCP or TLS connection to a crashed owner closes, Chromium selects its highest pair, which is the second standby's, some tens of milliseconds before the first standby nominates it.
The SDK applied both offers in turn. On 2 cores the audio gap was then 642 ms, and the client rejoined. The watchdog also kept the higher epoch for good, and so
discarded every later report that the owner was alive. The Go SDK never had this, because it sees the nomination. The session now waits 150 ms before it skips the first standby without an announcement,
and the watchdog's epoch follows the applied offer downwards too.
