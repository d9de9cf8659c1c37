# A slow or partly silent first nameserver keeps processes from the store

**Found by** an independent tester (a model), as the remainder of [an earlier fix](bug-silent-first-nameserver.md). The first nameserver dropped the AAAA queries, or those for the store's names, or answered after 3.5 s.
In 6 of 6 runs a restarted node and gateway had not reached the store after 45 s, although the second nameserver worked.

**Cause.** Any answer restores a nameserver's full timeout. The lookup then outlasts the dial's 2 to 3 s, and its late result is discarded.

**Not fixed.** These options were judged without a run.

| Option | Verdict |
|---|---|
| Track timeouts for each name and type | It covers the dropped queries and not the slow answers, and needs a parser and a bounded table in the resolver's path |
| Keep the short timeout until an answer is prompt | A host whose only nameserver is slow would resolve nothing |
| Keep a late result for the next dial | It covers all three, but is a DNS cache, whose stale addresses delay the reconnection to a member that has moved |

**Test.** `TestNameserverThatDropsEveryOtherQueryIsNotAwaited` is the expected failure.
