# Tests changed with the detector

| Test | Change | Reason |
|---|---|---|
| The CPU model of `controltest`, used by `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU`, `TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver` and `BenchmarkCascade` | Running sessions keep their media while the control loop is behind. New and inherited ones still wait for it. | The model said that media takes its share first, and ran it on the control loop's timers. This is more lenient about rejoins. Both tests passed at their own seeds before the change. |
| `TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver` | No longer expected to fail | Fixed |
| `TestRoomsSurviveTheLossOfTheirRegionAndReturn` | Its clients report their silence, as the SDKs do | A takeover across regions now needs that report. The assertions are unchanged. |
