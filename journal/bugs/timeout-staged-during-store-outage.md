# A connected member was removed by timeout when the store returned

**Found by** an independent tester (a model), with real processes. The store stopped when a member had been offline for 28 to 29 s. The member resumed during the outage, and was removed at its end.

**Cause.** An idle node had not noticed the outage, and staged the leave. A staged leave cannot be withdrawn, and the resume did not consult it.

**Fix.** The owner first writes the header, and stages the leave only if the member is still overdue at that commit. A resume after that waits for the leave and gets `left`. The tester's script removed 3 of 5 members before, and none after.

**Cost.** One more write for each timeout.

**Test.** `TestTimeoutThatFallsIntoAStoreOutageRemovesNoMemberThatResumes`.
