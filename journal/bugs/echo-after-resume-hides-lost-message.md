# A lost message had no gap, because its echo followed the sender's resume

**Found by** a fault search with a loss of the store in most schedules. It occurred once in 8,000 of them.

**Cause.** A sender's link is down, and it dials a further gateway. That `resume` has the index of the last message that it has seen. The earlier connection then delivers the echo of a later one, so the sender never repeats that message.
Meanwhile the message is lost with the store and every holder. Only its sender's position could [reveal that](../messages-through-store-loss.md), and the new owner got the outdated one. A member who lacked the message had no `dataGap`.

**Fix.** Both SDKs mark the open attempts when the attached connection delivers an echo. If such an attempt gets a `joined` that is provisional or of another generation, they resume again, with the present index.

| Rejected on paper | Why |
|---|---|
| Close the further attempts at each echo | A late echo would cancel the dial that a failover needs |
| The owner takes a skip of `firstPending` for a loss | A refusal causes the same skip, and a sender who sends nothing more causes none |

**Cost.** One more connection, in a takeover during which an echo has overtaken a resume.

**Limit.** A client that reads an earlier connection after it has sent a `resume`, and lacks this rule, can still hide such a loss.

**Tests.** `TestResumeThatPrecedesAnEchoIsRepeatedIfTheStoreMayHaveLostTheMessage`, `gateway-probe.test.js` and `echo-follows-resume-of-lost-message.yaml`.
