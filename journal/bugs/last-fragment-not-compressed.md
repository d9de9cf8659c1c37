# A stream of data messages took 20% more of a slow link than at 7f5a4ee

**Found by** an independent tester (a model), as a [regression](pacing-delays-a-stream.md) that we attributed to the gateway's pacing. That was wrong: a build without pacing was as late, and lost as much audio.

**Cause.** The gateway compressed only messages of 4 KiB or more, and a message's last fragment is smaller. Half of each message of 8 KB went uncompressed: 3,635 KB of TCP against the release's 3,038.
[The node's probes](external-delay-repeats-probes.md) were a second cause.

**Fix.** A message is split into equal fragments, each of at least 2 KiB, and compression starts at that size. The stream then took 3,122 to 3,199 KB.

Real processes ran with BBR and Go SDK clients, as in the earlier entry. Each cell has the longest delay, the mean delay and the lost audio, in seconds, over 3 or 4 runs of 50 s.

| Link and messages | 7f5a4ee | Before | After both fixes |
|---|---|---|---|
| 700 kbps, 600 kbps, 3 s at 300 kbps | 1.8 to 2.2; 0.3; 0.8 to 1.7 | 2.2 to 2.4; 0.6 to 1.2; 1.7 to 7.3 | 1.8 to 2.0; 0.3; 0.8 to 1.1 |
| The same, 8 s at 300 kbps | 4.1 to 4.3; 1.0 to 1.2; 2.4 to 3.0 | 5.3 to 5.9; 3.5 to 3.9; 4.7 to 6.3 | 4.4 to 5.4; 1.2 to 1.6; 2.8 to 3.0 |
| 600 kbps, 500 kbps in bursts of 256 KB | 3.2 to 3.3; 1.8; 0.1 to 0.2 | 4.4 to 4.5; 2.1 to 2.2; 2.1 to 4.2 | 4.3 to 4.4; 1.8 to 1.9; 0 to 0.2 |

**Cost.** Other messages of 2 to 4 KiB are compressed too.

**Limit.** Pacing still adds about 1 s to the longest delay.

**Test.** `TestEveryFragmentIsLargeEnoughToBeCompressed` in `internal/gateway/server`.
