# A node with a fast clock made a new cluster refuse every token

**Found by** an independent tester (a model).

**How it showed.** The first process to reach the empty store was an hour ahead. Fresh tokens got `token-expired` for that hour.

**Cause.** Whichever process is first dates the store, and nodes need no synchronized clocks.

**Fix.** A gateway moves a first installation's date back to its own time. A node with a *slow* clock still lets tokens from that much earlier join: a gateway cannot tell that from its own late start, and a later date would refuse tokens that were signed meanwhile.

**Test.** `TestFirstInstallationIsNotDatedByANodesFastClock`.
