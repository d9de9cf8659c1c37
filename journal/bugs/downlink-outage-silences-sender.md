# An outage of only the downlink silences the sender after 5 s

**Found by** the work on [delay spikes](../delay-spikes.md#what-remains) at a0b6490. In `sim`, an outage of 14 s cost the listener 31% of 30 s of speech, on eight seeds of eight.

**Cause.** The owner's pair is checked most often, so it becomes unwritable first. The client's ICE agent then selects a standby's pair, and stays there. A standby forwards nothing.

**Fix.** A standby passes such a client's audio packets to the owner, which authenticates and forwards them. They are no evidence about the client's path, so no rule of presence or takeover changes.
Selecting only a pair that receives would have fixed the Go SDK alone, whose agent follows libwebrtc so that simulations show what browsers do.

**Results.** In `sim`, outages of 8, 14 and 27 s cost the listener no speech in 48 runs. With real browsers and all their inbound packets dropped for 13 to 14 s:

| Sender | Heard for |
|---|---|
| Chromium, before; one run | 7.0 s |
| Chromium, after; two runs | 7.9 and 8.1 s. Its packet counters show 1.4 s of sending to a standby, and then to nobody. |
| Firefox, after; one run | The whole outage. It never leaves the owner's pair. |

**Cost.** The envelope `StrayAudio` is new, and an older owner ignores it. The packets cross both control loops, within a bitrate limit.

**Still open.** No server can make Chromium send without a response. Video is not relayed.

**Test.** `TestSpeakerIsHeardThroughAnOutageOfOnlyItsDownlink`.
