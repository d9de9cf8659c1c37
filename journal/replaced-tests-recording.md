# Replaced tests of the recorder

| Test | Change | Why |
|---|---|---|
| `TestFilesStayAlignedThroughAnOutageAMuteAndALeave` | Its outage stops the node's activity reports instead of sending `AudioInterrupted`, and its first second of silence is proven. The expected `interruption` starts at the last report, and a camera's gaps 1 ms after its last frame. | Gaps no longer come from that event, and start where the proof ends. It still compares every gap exactly. |
| `TestComposeArgumentsHaveNoTextOfAMember` | `TestVideoIsHiddenInEachOfThousandsOfGaps` composes a member whose identity is filter syntax, into a file whose name starts with a dash. | `BuildComposeArguments` is gone. |
| `FuzzManifest` | It has moved to package `compose`, checks the listed files, and also draws the grid. | The same |
| `test/blackbox` | It also accepts a gap with the new reason `no-notice`. | A member whose client has not acknowledged the recording is no longer recorded. |

## After the predecessor's time became stored

`RecorderStatus.IsPredecessorOlder` is deleted, since the age is now an upper bound.

- `TestSuccessorListsTheTimeWithoutARecorder` expects the same two gaps. Its second case passes an age of 65 s instead of that flag.
- `TestRecorderThatFailsWithItsGatewayIsReplaced` expects an age of at most 8 s instead of the flag's absence.
