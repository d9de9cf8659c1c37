# Three noisy microphones hid the real talker

**Found by** an independent tester (a model).

**How it showed.** The talker was never listed in `activeSpeakers`, and was heard 77% of the time.

**Cause.** The list was in order of arrival, and audio slots went by loudness alone.

**Fix.** A source whose level varies by under 12 dB over 1.5 to 3 s is steady noise. Every voice ranks above it, for the list, the audio slots and the dominant speaker. Barring steady sources from being dominant was rejected, since a bot may state one level for all its speech.

**Cost.** A quiet voice displaces louder steady sound, such as a tone.

**Tests.** `TestVoiceIsHeardAndMarkedAmongLouderSteadyNoise`.
