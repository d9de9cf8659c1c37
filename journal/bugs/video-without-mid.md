# Video without the MID extension was dropped silently

**Found by** an independent tester (a model).

**How it showed.** A pion client with default settings sent no visible video, and had to rejoin at each takeover for a false reason.

**Cause.** Video was bound only by MID. The answer declared its SSRC, and was ignored.

**Fix.** The SSRCs that a video m-line without simulcast declares bind packets that have no MID. The reason for the rejoin names the missing extension.

**Cost.** The replicated session has one more field, which older nodes ignore. Video with neither a MID nor a declared SSRC is still dropped and counted.

**Tests.** `TestVideoWithoutMIDIsBoundByItsDeclaredSSRC`, `TestParseAnswerReadsDeclaredSSRCsWithoutSimulcast`.
