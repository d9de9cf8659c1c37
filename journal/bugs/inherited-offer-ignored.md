# A member stayed unprotected after a takeover during an ICE restart

**Found by** `TestRandomStoreLossesLoseNoChange`, with seed 1910 at commit e574dd6. Later commits changed that schedule, and left the cause.

**Cause.** An owner replicated the offer of generation 304, lost its standby, and sent the client generation 305. The standby took over and repeated 304, which the client ignored as older.
No ICE restart starts while an offer awaits its answer, so the member got no new standby until it rejoined. Its media continued.

**Fix.** An inherited offer that has no answer 3 s after the takeover is replaced by one above every generation of the previous owner.
Never repeating it was rejected: the client usually has that offer, and its answer alone restores the media.

**Cost.** A client that attaches later than that, with such an offer, gets one more ICE restart.

**Test.** `TestClientThatIgnoresInheritedOfferIsProtectedAgain`. The original schedule also passes at e574dd6 with this change.
