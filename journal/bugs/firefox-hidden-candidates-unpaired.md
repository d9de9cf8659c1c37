# Firefox without host candidates formed no pairs after an ICE restart

**Found by** an independent tester (a model). With `media.peerconnection.ice.no_host`, Firefox's video stopped for 4 to 11 s after a node's fault. A developer saw gaps of 4 to 5 s in 4 of 6 runs of five faults each, and none in a run without the preference.

**Cause.** After many ICE restarts, `getStats` listed the local and remote candidates and no pair. Firefox stayed on the earlier pair, with no path to a standby, so the next takeover needed a rejoin, and often a new session.
It seems to pair a hidden candidate only with the remote candidates that it receives after gathering it. That is inferred from the statistics and from the fix, not from its source.

**Fix.** If gathering completes with no candidate in the local description, the SDK adds the offer's candidates again. In 5 runs afterwards the longest gap was 0.7 s, with no rejoin.

**Cost.** Such a browser may check a pair twice. Chromium and Firefox with their default settings added no candidate in those runs.

**Test.** "remote candidates are repeated after gathering only without a local one" in `test/web/session.test.js`.
