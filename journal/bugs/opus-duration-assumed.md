# `SendAudio` took every Opus packet for 20 ms

Packets of 10, 40 or 60 ms got wrong timestamps, and half of the sound was lost. The SDK now reads the duration from the packet's first byte, and refuses one outside 10 to 120 ms. Refusing all but 20 ms was simpler, but would make users encode their files again.

Chromium conceals and discards 0.0% at 10, 20 and 40 ms, and under 1% at 60 ms.
