# The report drew the fallback stream as a black "layer 3"

**Found by** an independent tester (a model). The legend had no entry for it.

**Cause.** The checker's index of that stream was printed as a layer.

**Fix.** It has a name, a colour and a legend entry.

**Test.** `TestChartNamesTheFallbackStream`.
