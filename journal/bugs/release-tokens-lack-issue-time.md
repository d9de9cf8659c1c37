# The upgrade steps omitted the release's own token writers

**Found by** an independent tester (a model). After an upgrade and a removal, 3 of 3 new tokens from 7f5a4ee's `protocol.Keyring` got `invalid-token`. Tokens of the new binary were admitted.

**Cause.** Readmission needs the `iat` claim. The changelog asked for it only from other libraries, but 7f5a4ee's `protocol` package and `steadycall token` write none either.

**Fix.** The changelog names both. The refusal already names the claim. Deriving the time of issue from `exp` was rejected: a long-lived token from before the removal would pass.

No code changed, so there is no new test.
