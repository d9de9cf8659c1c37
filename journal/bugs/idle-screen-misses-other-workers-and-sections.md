# An idle screen's picture did not reach every viewer

**Found by** an independent tester (a model), with a screen that sends frames only when it changes, and answers no keyframe request.

| Viewer | Result | Cause | Test |
|---|---|---|---|
| On a worker that the room began to use later | No picture | Nothing copied a chain between the partitions of one node | `TestLateViewerOnANewWorkerGetsAnIdleScreen` |
| The first in a new section | No picture | The bridge had its own cache of packets, which started empty | `TestFirstViewerOfANewSectionGetsAnIdleScreen` |
| One whose section was taken over while the slide changed | The previous slide | The replica did not say which picture the tile had, so it refused every copied chain | `TestViewerGetsTheSlideThatChangedDuringItsTakeover` |
| One who joined after the sender's takeover or new session | No picture | Only the previous owner had the frames | `TestLateViewerOfScreenThatWasIdleThroughATakeoverGetsAPicture`, `TestSenderRepeatsItsIdleScreenInANewSession`, `test/browser/still-screen.test.js` |
| Any, if the slide changed during the sender's takeover | The previous slide | No node had received the change | `TestSenderRepeatsItsIdleScreenToANewOwner` |
| A recorder | A gap | The chain has pictures from before the recording | `test/browser/recording.test.js` |

**Fix.** [One cache, which the sender refills](../idle-screen-cache.md).

**Still open.** A recording lacks the idle screen of a Go application that ignores keyframe requests: `TestRecordingHasTheScreenThatIsIdleAtItsStart`.
