# A presenter without a camera kept a low uplink estimate

**Found by** an independent tester (a model).

**How it showed.** A minute after its uplink rose from 300 kbps to 20 Mbps, a still screen was sent only at 540p.

**Cause.** The node probes an uplink by requesting packets of the camera again. A still screen measures nothing.

**Fix.** After 10 s without a queue, or 40 s under 420 kbps, the estimate returns to its initial value, and the keyframe of the upper layer measures the link. Each trial quadruples the wait. Requesting packets of the screen again was rejected by calculation: five of 160 bytes cannot show over 1.4 Mbps.

**Cost.** On an uplink that is still slow, each trial costs two keyframes and a short queue.

**Tests.** `TestPresenterWithoutACameraRegainsItsUpperLayer`.
