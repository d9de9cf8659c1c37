# Clients with a long round trip restart ICE after the takeover of a hung owner

**Found by** an independent tester (a model), with SIGSTOP and three Go speakers on a busy machine. **It is open.**

**How it showed.** At a round trip of 300 ms, 33 of 33 clients rejoined, against 27 with 7f5a4ee. At 150 ms, after a stall of the owner, 33 did, against 18. Promise 3 held.

**Cause, inferred and not traced.** The 900 ms deadline counts from the audio watermark, which is already old at the fault. The rejoin comes about 0.1 s sooner than with 7f5a4ee.

**Fix.** None was tried. A later rejoin could miss promise 3.

**Test.** `TestHungOwnerCausesNoRejoinWithALongRoundTrip`, an expected failure.
