# A camera stayed at 180p after a takeover

**Found by** an independent tester (a model).

**How it showed.** The owner paused the upper layers and died within a second. A viewer who then asked for 720p never got it.

**Cause.** The new owner took the `encodings` of its replica for those of the client, and sent only changes.

**Fix.** A new owner always sends `encodings` at its first tick. That also repairs bitrate caps, and gives the control loop a message to repeat to a resuming client. Replicating each change at once was rejected: it narrows the race and does not close it.

**Cost.** One signalling message for each session at a takeover. A stale replica can start unneeded layers for 3 s.

**Tests.** `TestNewOwnerRestartsLayersThatItsReplicaTakesForActive`.
