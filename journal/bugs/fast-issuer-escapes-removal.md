# A removed member returned with a token from a fast clock

**Found by** an independent tester (a model). A token's `iat` was 70 s ahead of the gateway. Its member was removed, and the same token joined again 10 s later.

**Cause.** An `iat` over a minute ahead counts as absent, so the removal's cutoff ignored it. Later the same claim was in range, and after the cutoff.

**Fix.** The member's record keeps such a time, and the cutoff covers it, unless the token expires first, as with an `iat` in milliseconds. Refusing these tokens was rejected, because 7f5a4ee accepts them.

**Cost.** One optional field in a member's record. A token from a correct clock readmits that identity only after the fast one's `iat`.

**Test.** `TestRemovalHoldsAgainstTokenOfFastIssuer`.
