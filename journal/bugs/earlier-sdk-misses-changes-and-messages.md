# The SDKs of 59a92dc7 miss roster changes and unreliable messages (open)

**Found by** an independent tester (a model). Beside an audience, the JavaScript SDK reports 12 of 16 changes, and each leave as a timeout. It delivers 0 of 20 unreliable messages. The SDKs of 0ebace08 have neither bug.

Both are upgrade steps in the changelog. These fixes on the server were checked against that SDK's code, and not built:

| Option | Why not |
|---|---|
| Omit `sequence` from an unreliable message | The SDK stores `undefined` as the sender's latest sequence, and then delivers a replayed reliable message twice. |
| Give it a sequence above the sender's latest | The SDK then discards the next reliable message, which was confirmed. A fraction would avoid that, but the Go SDKs parse an integer. |
| Answer a `sync` with a filler for each hidden version | That Go SDK passes every change to its application, so each viewer's join would be a false event. It is also code only for those clients. |

**Test.** `TestClientThatIgnoresRangesLearnsOfABriefMember` is expected to fail.
