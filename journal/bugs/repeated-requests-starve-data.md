# A Go application that repeated `Subscribe` sent no data message, and could not unmute

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** A bot called `Subscribe` for each audio frame, 50 times a second. Neither a later `SendData` nor an unmute had any effect in 20 s, and no call returned an error.
Five calls of `SetPublishing` a second stopped data messages likewise.

**Cause.** All requests share 40 rate units a second, and were sent in a strict order: subscription, update, data, leave. A kind that was always unsent took every unit.

**Fix.** The kinds are served round-robin. The order after a `joined` is unchanged, and a leave still follows the pending update and data.
Skipping unchanged calls was rejected, by reasoning: changing ones, as with two speakers, would still starve the rest. The JavaScript SDK has one budget for each kind.

**Cost.** While an application repeats calls beyond the rate, a new subscription can wait for one update and one data message. Data then gets as few as 3 messages a second, since an update costs 10 units.

**Test.** `TestRepeatedRequestsStarveNoOtherKind` failed before the fix.
