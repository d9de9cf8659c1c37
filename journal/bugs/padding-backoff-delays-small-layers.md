# The padding backoff kept a small top layer off for minutes

**Found by** an independent reviewer (a model), with real processes. It was a regression of [the backoff](padding-restarts-layers-behind-a-policer.md), and was never released.

**How it showed.** A Go camera has layers such as 40, 100 and 300 kbps. Its uplink collapses to 300 kbps three times, and then stays at 5 Mbps. In three of four layer sets the top layer returned after 236 s or more, against 16 to 20 s before.

**Cause.** Each collapse counted as a failed start. The backoff also suspended the older padding of small layers, without which the node's estimate does not recover.

**Fix.** The backoff does not apply while the active layers' maximum bitrates are below their budgets. The reviewer's script then measures 16 to 21 s.

**Cost.** Behind a policer, small layers restart as often as before the backoff: over 10 key pictures a minute in 18 of 44 cases, against 7 with it. Those figures are from the earlier sweep, which was not repeated.

**Test.** `TestTopOfSmallLayersReturnsAfterRepeatedCollapses`, of whose four cases three fail without the fix.
