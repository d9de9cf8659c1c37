# An outage of only the downlink silences the sender after 5 s

**Found by** the work on [delay spikes](delay-spikes.md#what-remains) at a0b6490. In `sim`, an outage of 14 s cost the listener 31% of 30 s of speech, on eight seeds of eight.

**Cause.** The owner's pair is checked most often, so it becomes unwritable first. The client's ICE agent then selects a standby's pair, and stays there. A standby forwards nothing.

**Still open.** Selecting only a pair that receives fixed the Go SDK in that test. It was not kept: the Go agent follows libwebrtc so that simulations show what browsers do,
and [Chromium selects a standby too](bug-recovery-from-own-outage.md). The JavaScript SDK does not choose the pair. A fix for browsers needs the standby to relay media to the owner.

**Test.** `TestSpeakerIsHeardThroughAnOutageOfOnlyItsDownlink` is expected to fail.
