# Tests replaced after repeated runs on busy cores

| Test | Before | Now | Why |
|---|---|---|---|
| `a join that waits is explained` (`test/browser/meeting-messages.test.js`) | Delayed the join by dropping the page's calls of `WebSocket.send` | Also removes the subprotocols from the upgrade request. The assertions and timeouts are the same. | The early join travels in the subprotocols, so the join succeeded and the page had no delay to explain. The test failed in CI after 120 s. |

## Failures that changed no test

Each browser test that had changed since f1522e6c, and `call`, `recovery` and `rejoin`, ran 20 times on 15 shared cores. Three runs failed, all while about 15 ran at once and the load average reached 286.

- `recovery.test.js`, twice: the node refused a third member with `no-capacity`. Admission uses the workers' busy time, which includes their wait for a core, so that refusal is correct. The SDK retries it, and `joinWithoutMedia` does not.
- `call.test.js`, once: the third participant's join did not complete, and the page's error was not recorded. On a single core the same join exceeds the SDK's 30 s in 3 of 5 runs, and in 4 of 4 at f1522e6c, so it is probably starvation and no regression. Why the servers did not confirm those joins was not traced.

Each of these tests passed on two cores, in one or two runs.

An independent tester (a model) read the change, and found it as strict. It does not cover a delayed early join.

## Promise 4 in a partition

`TestNodesTogetherRarelyExceedTheEstimateOfASlowLink` allowed 4 violations on 10 seeds. `TestNodesTogetherStayWithinTheEstimateOfASlowLink` allows none on those seeds and two more. The schedule of the marked `TestTwoOwnersTogetherStayWithinTheEstimate` is now a replayed finding of the search, and lasts 23 s instead of 14, since that also checks convergence 12 s after the fault. No tester has checked this yet.
