# A recording dropped audio at a correction of the clock, without a gap

**Found by** an independent tester (a model), as a lead: its random faults left 1 to 5 packets at a time in no file and no gap.

**Symptom.** A new member's sixth packet was missing, and each later one was 20 ms early. A screen's sound lacked its first 3 packets.

**Cause.** The recorder discarded each packet that overlapped the file's end by over 15 ms, and listed it only above 35 ms and within one node's numbering. So a sender's first report, a takeover, and the last packet of every larger step lost sound unlisted.
The screen's sound had another cause: its account began with the first report or packet, and not with the share.

**Fix.** A packet is stored up to 35 ms late, and the next pause removes that lag. Beyond that, every discarded packet is `lost`. The sound of a screen gets its track with the roster's entry.

One exception stays. A sender's fast clock makes more samples than there is time, so 10 s of continuous sound may lose one packet without a gap. Listing those would give every long recording of music gaps, and the recorder cannot resample without transcoding.

**Tests.** `TestClockStepDiscardsOnlyListedAudio`, `TestRepeatedAudioPacketIsStoredOnce` and `TestScreenAudioIsAccountedForFromTheStartOfItsShare` in `internal/recording`.
