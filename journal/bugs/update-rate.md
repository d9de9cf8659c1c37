# Quick toggles of a device closed the signalling connection

**Found by** a model that read the code, and seen by an independent tester (a model) at ten toggles a second.

**Cause.** The JavaScript SDK sent an update for each change, and an update costs 10 of the gateway's 50 units a second.

**Fix.** It sends a burst of 6 and then one every 800 ms, with the latest state. That fits beside the budget of data messages. A change of device sends none.

**Cost.** Beyond the burst, turning a source on took up to 800 ms longer, until [a later fix](push-to-talk-loses-speech.md). Turning it off is local, and does not wait.

**Test.** "20 toggles a second stay within the gateway's rate limit" in `test/web/local-sources.test.js`.
