# Up to 1 s at the edges of a recording was in no file and no list

**Found by** a review (a model). Speech that was lost in a manifest's last second, or in an audio track's first, left no trace.

**Cause.** No proof of silence can cover those times, and listing them as gaps would give every recording gaps.

**Fix.** Each track lists them in `unproven`. It still cannot say whether they were silent. See [recording-gaps.md](../recording-gaps.md).

**Test.** `TestShortUnprovenEdgesAreListed`.
