# Noise in one section hid the loss of another's speaker

**Found by** an independent tester (a model).

**Symptom.** The relay from the speaker's region was out for 10 s. A listener beside a noisy microphone neither rejoined nor got `AudioInterrupted`.

**Cause.** Speech of any source raised the audio watermark.

**Fix.** Speech raises it only up to the last report of a section that had a speaker, or 2 s further for one that was silent. Without those 2 s, the takeover of a silent section by another region would make every listener rejoin. As a cost, such listeners repeat their ICE restart while the relay is out, as they already did in a silence.

**Tests.** `TestSpeechOfOneSectionDoesNotCoverTheSpeakerOfAnother` in `internal/media/beacon`.
