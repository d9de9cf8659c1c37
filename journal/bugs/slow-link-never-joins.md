# No join succeeded on a link with a very long round trip

**Found by** a developer, who [varied the round trip](../tests-of-open-bugs.md) of another test.

**How it showed.** In `sim`, three members joined at a round trip of 1.6 s, and none within 60 s at 2.0, 2.3 or 3.0 s. The gateway admitted each at its first attempt, but the client had closed that connection before `joined` arrived.

**Cause.** Both SDKs closed a connection 3 s after its dial if it had no message. The simulator's first message takes one and a half or two round trips. With TCP, TLS and the upgrade it takes three, so by calculation the real limit was about 1 s. The Go dialer had the same mistake: its race of gateways ended all handshakes after 3.15 s, and not only those that had lost.

**Fix.** After two attempts of a join without any message, a first message may take 10 s, which is the existing limit for `joined`. That holds, also for later resumes, until a first message arrives within 3 s. The race's timeout now starts when its first handshake ends.

| Round trip in `sim` | Before | After |
|---|---|---|
| 1.6 s | 3.2 s | 3.2 s |
| 2.0 s | never | 12.0 s |
| 2.3 s | never | 12.9 s |
| 3.0 s | never | 15.0 s, and then 8 rejoins of 3 members in 60 s |

**Options that were not built.** 10 s for every attempt would delay each join behind a hung gateway by 7 s. Counting a member's silent attempts too would change the redials of every outage: a rejoin dials once a second, so it would hold 10 connections and not 3. So a member whose link becomes this slow during the call keeps its connection, but cannot open another until the link recovers.

**Cost.** If a join's first two attempts and their rivals are all silent, each further silent one takes 10 s and not 3 s.

**Tests.** `TestJoinSucceedsWithARoundTripOfOverTwoSeconds`, `TestJoinExtendsItsDialTimeoutUntilAGatewayAnswersPromptly`, `TestRaceAcceptsAFirstHandshakeThatExceedsTheRaceTimeout` and `test/web/gateway-race.test.js`. No browser has been tried on such a link.
