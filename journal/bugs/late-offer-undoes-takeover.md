# A failed owner's late offer silenced a browser

**Found by** `second-failure.test.js` on busy cores, once a [rejoin no longer restarted ICE](../harmless-rejoins.md). Chromium replaced its peer connection in 6 of 8 runs, and the test blamed the host for 4 of them.

**Cause.** The browser had moved to a standby when the previous owner's offer of an ICE restart arrived. It applied that offer's SSRCs, and so discarded the new owner's media. The new owner repeated the offer with the same generation, which the SDK ignored.
The path still worked, so the owner's test passed. Earlier, the rejoin's ICE restart had hidden this, at the price of a gap of about 1 s.

**Fix.** After each offer, the JavaScript SDK again follows the selected pair and the announced epoch. The Go SDK ignores an offer of a lower epoch.

**Test.** "a failed owner's late offer does not undo the move to its standby".
