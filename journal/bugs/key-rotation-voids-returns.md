# The documented rotation of a token key voided the reloads of running calls

**Found by** an independent tester (a model).

**How it showed.** A member reloaded after step 3, and got `invalid-token`.

**Cause.** The procedure waited for the tokens' expiry, but a return token extends an expired one.

**Fix.** The procedure also waits for their calls. The code is unchanged on purpose: a key may be removed because it has leaked, and its tokens must then admit nobody.

**Test.** None; only documents changed.
