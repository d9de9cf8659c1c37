# The sound of a screen, and the return after a sleep

## Problem

A shared video was silent. Its sound must not make the presenter the speaker, must not lose its slot to three voices, and should be stereo.

## Uplink

| Option | Verdict |
|---|---|
| Mix it into the microphone's stream (commit a0b6490) | Rejected. The node cannot tell the voice from the sound, so it can neither rank the voice nor enforce a mute of it, and a recorder cannot separate them. |
| A further m-line in every offer | Every browser would pay for it at each join and takeover, and the fixed m-line indexes would need another capability. |
| **An m-line that the presenter's browser adds locally, with payload type 110** | Chosen. The payload type identifies the stream, so a standby needs no binding for it. The roster's `screen` decides whether it is forwarded. |

## Downlink

It takes one of the three audio slots. A fourth slot would keep three voices beside it, at the price of the m-line above. Only one share is heard at a time, so voices always have two.

The first design marked the sound with the highest bit of the CSRC. Member IDs can reach that bit after a loss of the store, so the packet has two CSRCs instead: 0, then the member.
A released Go client reads only the first, and so does not mix the sound into the member's voice.

Chromium 156 failed the test of stereo until its answer had `stereo=1`. With it, a tone on the left read 1.0 on the left and 0 on the right.
Firefox sends and receives the sound, but its channels were not measured: its `AudioContext` returned only zeros on a machine without an audio device.

## Return after a sleep

A grace period for every expired token would let a leaked link in. The client instead presents its last resume token, which nobody else has had.
The room's log must show that this member timed out, is the identity's latest, and has missed no end of the meeting. So the period is the log's 10 minutes, and nothing new is stored.
Checked with a Chromium that was stopped for 55 s with a link of 20 s: "Join again" returned to the call.
