# One undecodable or very narrow video made `compose` fail

**Found by** an independent tester (a model), with a Go sender of truncated VP8 frames, and with a screen of 5 × 1,080 pixels.

**Causes.** ffmpeg exits with an error once two thirds of the frames fail. Its scaler rounded a side of under 2 pixels to 0.

**Fix.** The decoders accept any share of errors, and each side has at least 2 pixels. A file that is no WebM still fails, with its name.

**Test.** `TestUndecodableOrNarrowVideoLeavesTheOthersComposed`.
