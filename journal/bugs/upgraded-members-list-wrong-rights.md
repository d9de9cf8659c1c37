# Members from before an upgrade were listed with rights that they lack

**Found by** an independent tester (a model).

**Symptom.** A member with only `subscribe` was listed with `publish` and `data`.

**Cause.** Only a join or a host's command set `MissingRights`.

**Fix.** Loading derives it for the members up to the header's `UpgradeVersion`.

**Tests.** `TestFirstFormatOpensWhole`, which had expected the wrong listing.
