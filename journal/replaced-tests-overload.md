# Tests that changed with the rules for overload

| Test | Change | Why it is as strict |
|---|---|---|
| `TestSurgeAndACrashRarelyStallGoodLinksAtTheDefaultLimit`, which was marked as an expected failure | Its limit is a tenth of `UnmeasuredParticipantsPerWorker`, not of `DefaultParticipantsPerWorker`. | It models a tenth of a node, so it must set a limit, and a configured limit bypasses [the new rule](bugs/default-admission-limit.md). `TestSurgeIsAdmittedOnlyAsFarAsMeasuredCPUAllows` checks that a default node admits that number. Its workload, seed and bound are the same, and it passed on seeds 0 to 9. |
