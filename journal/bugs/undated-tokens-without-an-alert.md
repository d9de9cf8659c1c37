# Undated tokens were refused without an alert

**Found by** an independent tester (a model).

**How it showed.** After a loss of the store, an application that signs no `iat` could admit nobody, and no alert fired.

**Cause.** Such a token may precede a lost revocation, so the refusal must stay. But no metric told it from an ordinary expiry.

**Fix.** Nodes count these joins, and `SteadycallUndatedTokensRefused` names the command that admits them. The alerts for an absent store member and for missing nodes name their commands too.

**Test.** `TestRefusedUndatedTokensAreCounted`, and `test/alerts.test.yaml`.
