# A steady source could not succeed a dominant speaker who had left

**Found by** a reviewer (a model), by reading.

**Cause.** Steady noise may not succeed a voice as the dominant speaker. Music, a constant level and a client without the audio level extension all count as steady, and the rule outlasted the voice's session.

**Fix.** The end of the dominant speaker's session lifts the rule. A mute does not, since a fan would then take over at each one. A steady source that starts after silence counts as a voice for its first seconds, so it needed no change.

**Cost.** Steady noise can become the dominant speaker after a leave.

**Test.** `TestSteadySourceBecomesDominantAfterTheVoiceHasLeft`.
