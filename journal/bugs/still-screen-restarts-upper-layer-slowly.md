# A late viewer of a still tab waited over 12 s for full resolution

**Found by** an independent tester (a model): the presenter's media was lost for 700 ms as the viewer joined.

**Cause.** The node turned the upper layer on at once, and Chromium did not encode it. While that layer is paused, Chromium probes at twice the
bitrate of the lowest one and takes the result for its estimate: `getStats` showed a fall from 3,000 to 550 kbps. The layer needs about 1,000.
The probe at its restart was lost, and the next came 5 to 10 s later.

**Fix.** While a presenter on a clean uplink has no upper layer that is needed, transport feedback names only the latest packet. No probe has a result, and the estimate stays.
A share also starts with both layers for 3 s, as a session does, so that there is an estimate to keep.

| Attempt | Time to full resolution |
|---|---|
| Before | 4.7 to over 13 s; over 11 s in 4 of 12 runs |
| Keep a still screen's upper layer on | 2.9 to 4.6 s in 9 runs. Rejected: the documents say that unneeded layers pause |
| Omit RTX packets from feedback | 1.5 to 4.2 s in 9 runs. With a camera, whose frames fill the probes, 1 of 2 runs failed |
| Name only the latest packet | 2.6 to 5.4 s in 6 runs with a camera or a moving page |

**Cost.** Up to 3 s of the upper layer at the start of a share. Chromium's estimate is old when the layer restarts; steering corrects one that is too high.

**Limit.** A steered uplink gets full feedback, since its sender needs probes to recover from a limit. A lost probe still delays the layer there.

**Test.** `TestPresentersFeedbackMeasuresNoProbeWhileNoUpperLayerIsNeeded`. The limit is the todo test of `test/browser/screen-upper-layer.test.js`.
With 5% loss, full resolution took over 6 s in 7 of 8 runs, and with a clean uplink in none of 8.
