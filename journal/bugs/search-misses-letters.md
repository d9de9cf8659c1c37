# The search missed O’Brien and Søren

**Found by** an independent tester (a model). The texts were "o'brien" and "soren".

**Cause.** These characters have no Unicode decomposition.

**Fix.** They are folded to what an ASCII keyboard types.

**Test.** `TestSearchMatchesWhatAnASCIIKeyboardTypes`.
