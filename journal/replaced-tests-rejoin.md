# Replaced tests: needless rejoins, and the mesh version

## `assertNoNeedlessRejoin`

It required a gap of 250 ms in the **played** audio, or 750 ms in video, before each rejoin request. That contradicts promise 3 on an impaired link:

- After a collapse, Chromium's jitter buffer holds about 500 ms. When the link then goes out for 2 s, the SDK must ask within 1 s, and does so after 690 ms. The page has then been silent for only 190 to 270 ms.
- In a collapse the link drops about 80% of the packets. It can lose every beacon for 700 ms while single audio packets arrive less than 250 ms apart.

In 24 collapses the played gap was under 250 ms twice, and under 290 ms five times.

| Option | Verdict |
|---|---|
| Ask later | The whole promised second gains 100 ms, and leaves no margin for a late timer |
| Count arriving speech as evidence | A queue delivers old speech after a node's failure, so the SDK would need a further rule for its age |
| Count the whole gap that contains the request | A rejoin that itself causes a gap would pass |
| Excuse every request while the link is impaired | It checks nothing for 5 s |
| **Measure what the link withheld** | Chosen |

The relay, which is outside the page and the product, now records when each beacon enters and leaves the link. A request also counts as needed if the link has kept the client's evidence 500 ms behind the node's beacons.
That is a longer silence than the old check asked of a link that simply stops. A node that fails to send beacons, or an SDK that ignores them, causes no such lag and still fails the test. Clients without an emulated link are judged as before.

## `TestProcessOfThePreviousReleaseIsRefused`

The previous release now has mesh version 2, which names the mismatch itself. The test expects that text in the outdated process's log, instead of version 1's decoding error. `TestDiallerOfAnotherVersionIsRefused` still covers version 1.

## `TestRestartedGatewayListsNodesBesideADrainedOne`

It expected a restarted gateway to omit the drained node, which [is a bug](bugs/drained-node-counts-as-lost.md). It now expects all three nodes.
