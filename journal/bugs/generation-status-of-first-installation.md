# `GET generation` described a first installation wrongly

**Found by** an independent tester (a model).

**How it showed.** `admin generation` said that undated tokens were refused, and they joined. While new rooms waited up to 30 s for the nodes of resuming members, it named no wait.

**Cause.** The status had neither the exemption of a first installation nor its wait.

**Fix.** It has `acceptsUndated`, which comes from the check of tokens itself, and `wait` describes that wait.

**Tests.** `TestGenerationStatusSaysWhetherUndatedTokensJoin`, and `TestFirstInstallationWaitsOnceAMemberOfAnUnknownGenerationResumes`.
