# Probes displaced audio beside a TCP transfer

**Found by** a developer (a model), while tracing [a regression](last-fragment-not-compressed.md) against 7f5a4ee. Bursts of data messages cost 2 to 4 s of audio in 50 s. They did so with the release's gateway too, and not with its nodes.

**Cause.** Behind an [external delay](../delay-spikes.md#a-delay-that-our-packets-do-not-cause), each cut of the capacity is undone, and each such correction made a probe due at once.
The node sent 420 KB of padding into the full queue, twice as much as the release.

**Fix.** The correction leaves the probes' schedule alone. The padding fell to about 110 KB. Six runs lost at most 0.2 s of audio.

**Cost.** None measured. In one run each of `difficult-links.yaml --duration 100s`, the mean stall went from 5.64 to 5.68%, and the mean audio loss from 1.48 to 1.51%.

**Test.** `TestExternalDelayDoesNotShortenTheProbeInterval` in `internal/media/bwe` counted 388 probes in 20 s before the fix.
