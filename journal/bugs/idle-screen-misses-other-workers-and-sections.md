# An idle screen's picture does not reach every viewer

**Open. Found by** an independent tester (a model), with a screen that sends frames only when it changes, and answers no keyframe request.

| Viewer | Result | Cause | Expected failure |
|---|---|---|---|
| On a worker that the room began to use later | No picture | Nothing copies a chain between the partitions of one node | `TestLateViewerOnANewWorkerGetsAnIdleScreen` |
| The first in a new section | No picture | The bridge has its own cache of packets, and starts empty | `TestFirstViewerOfANewSectionGetsAnIdleScreen` |
| One whose section was taken over while the slide changed | The previous slide | An inherited tile refuses a copied chain, since the replica does not say which picture it has | `TestViewerGetsTheSlideThatChangedDuringItsTakeover` |

Each test passes without its trigger. No fix was tried: the three need one cache, at the sender's partition, and the picture's timestamp in a tile's replica.
