# Bulk data messages displaced audio on a slow link

**Found by** an independent tester (a model).

**Cause.** The gateway wrote a backlog as fast as TCP took it. TCP filled the queue of the link that the client's media shares.

**Fix.** The gateway measures how fast a backlog drains. Under 1 Mbps, and only for a client with a media session, it sends half of that rate for 30 s and then measures again.

Chromium received 30 messages of 32 KiB beside a voice and a camera, on a link with a queue of 300 ms. The gateway's kernel used BBR. Each row is one run.

| Link | Variant | Concealed audio | Longest video gap | Last message |
|---|---|---|---|---|
| 300 kbps, 80 ms | Before | 13.7 s | 7.6 s | 27 s |
| | Three consecutive slow batches start the pacing | 13.6 s | 14.4 s | 26 s |
| | A measurement of 1 s; 70% of the rate, growing by 1% a second | 13.2 s | 7.4 s | 27 s |
| | Half of the rate for 30 s | 1.9 s | 1.9 s | 46 s |
| | The same, ignoring the longest wait | 11.8 s | 7.3 s | 27 s |
| | The same, measuring on while one wait dominates (chosen) | 3.8 s | 2.8 s | 37 s |
| 250 kbps, 150 ms, 5% loss | Before | 10.2 s | 9.6 s | 37 s |
| | Half of the rate for 30 s | 3.3 s | 2.9 s | 63 s |
| 5 Mbps, 250 ms, 3% loss | Before, and half of the rate | 0 s | 0.5 s | 14 s |

The kernel takes several batches at once, so most batches do not wait at all. That defeated two variants. The chosen one needs a second long wait, because one can be an outage of a fast link.
The node's downlink estimate was rejected as the rate: it stays low on a fast link that carries little media.

**Cost.** A backlog takes up to twice as long on such a link, so its reader reaches the 4 MiB of the room's history sooner.

**Limit.** Each measurement still fills the queue for 2 to 4 s, which `TestBulkDataLeavesBitrateForAudioThroughoutATransfer` shows. [A later fix](pacing-outlasts-slow-link.md) shortened the first periods. A proxy that buffers the whole backlog hides the link from the gateway. A client's own upload is not paced.

**Tests.** `TestBulkDataLeavesBitrateForAudio`, `TestOnlyALinkThatStaysSlowIsPaced`.
