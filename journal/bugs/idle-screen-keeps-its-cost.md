# An idle screen stayed paused on a 300 kbps link

**Found by** an independent tester (a model). After scrolling, a presenter showed a slide every 6 s. The viewer got none of 5; after the fix, all.

**Cause.** A layer's bitrate is measured only from frames under 5 s apart, so that of the scrolling stayed.

**Fix.** After 3.5 s without a packet from a sender that is online, the lowest layer counts as at most 50 kbps.

**Cost.** When the screen moves again, a slow link is overcommitted until the bitrate has been measured.

**Test.** `TestIdleScreenIsNotPausedForItsEarlierBitrate`.
