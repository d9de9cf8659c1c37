# A clean recording of a browser often ended with a `lost` gap

**Found by** an independent tester (a model), in 6 of 24 microphone tracks without a fault.

**How it showed.** The manifest had a gap of about 200 ms, which ended up to 260 ms before its end.

**Cause.** A pause counted as `unproven` only if it lasted until the end. One that a packet had ended before its proof arrived counted as lost.

**Fix.** Any pause of audio in the last second is `unproven`, unless sequence numbers or the node show a loss.

**Test.** `TestPauseInTheLastSecondIsUnproven`.

The tester's script found one gap in two runs afterwards, on busy cores. That is not traced.
