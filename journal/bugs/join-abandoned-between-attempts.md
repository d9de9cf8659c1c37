# A connect that timed out between two attempts left its member listed

**Found by** an independent tester (a model), with the store paused for 11 s: about one in eight of 80 clients that had given up were listed afterwards.

**Cause.** [The cancellation](abandoned-join-stays.md) needed an open connection, and the owner kept the join that the refused attempt had staged.

**Fix.** Both SDKs open one more connection, send [a cancellation](cancellation-replaces-member.md), and close it within 3 s.
A short timeout at the owner for unacknowledged members was rejected: a slow retry would then get a fatal `left`.

**Cost.** One more connection.

**Tests.** `TestConnectThatEndsBetweenAttemptsSendsLeave` in `client`, and `test/web/abandoned-join.test.js`.
