# Stored answers at the permitted rate stalled their room

**Found by** an independent tester (a model), on real processes. At 48 keyed requests a second for an absent identity, a room held up to 27,000 results. Its joins took 0.8 s, reads answered 503, and it had 4 takeovers without a fault.

**Cause.** Only the rate of the results was bounded. Each commit sorted all of them, and a claim, a read of the members and the scan read them in one transaction.

**Fix.** A room keeps at most 4,096 unexpired results of the server API, and answers further requests that would need one with 429. A commit sorts only the new ones. Paging those three reads was rejected: it would still leave a claim 27,000 keys to load.

**Cost.** The sustained rate of keyed refusals falls from 50 to 6.8 a second for a room. Requests that change the roster, and repetitions, are not limited. A keyed `remove` of a former member is.

**Test.** `TestRoomBoundsTheStoredAnswersOfTheServerAPI`.
