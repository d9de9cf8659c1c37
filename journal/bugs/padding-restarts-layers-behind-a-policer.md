# Padding restarted a simple picture's layers behind a policer

**Found by** an independent reviewer (a model). It was a regression of [the padding for undershooting encoders](undershooting-encoder-does-not-recover.md), and was never released.

**How it showed.** A Go camera uses 15 to 30% of its target, behind a policer of 500 or 700 kbps that carries its two lower layers. Its viewers got 22 to 42 keyframes a minute, against 0 to 3 before that padding.

**Cause.** Every 5 s the padding passed on the policer's burst allowance. The node started the top layer, which overflowed the policer, and stopped it again, often with the middle layer.

**Fix.** If a camera layer stops within 30 s of padding, `paddingBackoff` suspends the padding of that many layers or more for 1, 4 and then 16 minutes. Fewer layers are still padded, so that those that did fit return.
The padding of simple pictures beside a screen is undone.

| Virtual time: policed at 200 to 1,500 kbps, cases with over 10 key pictures a minute | No padding of simple pictures | Padding | With the backoff |
|---|---|---|---|
| Camera at 15 to 45%, burst of 100 to 1,000 ms, of 132 | 15 | 78 | 15 |
| The same with a burst of 30 ms, of 44 | 5 | 24 | 7 |
| Layers of 40, 100 and 300 kbps, of 44 | 18 | 18 | 7 |

Steady links with a queue of 30 to 1,000 ms had no key pictures in 160 cases. On real processes, 0 of 8 viewers got over 10 keyframes in 50 s, against 8, and the top layer still returned 16 to 18 s after a collapse.

| Also tried | Result |
|---|---|
| The backoff beside a screen | At 30%, 45 key pictures a minute against 24 without padding. After one failed start, the restarts went on with no padding, and in 3 or 4 of 32 cases the link had been stable. |
| That, without the screen's periodic probes during the backoff | 10 key pictures a minute, but after a swinging link had recovered, viewers had the upper layer for 13% of the time instead of always. |
| Only a stop within 3 s of a start or of padding counts | Small layers recovered no sooner after a swinging link. |
| A stop with the node's lowest REMB, which implies a queue, does not count | The mean layer after a swinging link rose from 1.3 to 1.7 for small layers. It was left out, since it ties the SDK to a constant of the node. |

**Cost.** Each failed start costs a few keyframes. A second collapse, or a smaller tile on a weak uplink, counts as a failure too, so after a swinging link an upper layer can return up to 16 minutes late. It first applied to small layers too, which was [a regression](padding-backoff-delays-small-layers.md). They now have no backoff, so the table's last figure is outdated.

**Open.** With a burst of 30 ms at 1 Mbps, the top layer starts and stays on, and 22 to 30 key pictures a minute follow. Without padding those two cases stayed on the middle layer. This was seen only in virtual time.
`TestUndershootingEncoderNeedsFewKeyPicturesBehindAPolicerWithAShortBurst` is the expected failure.

**Tests.** `TestPaddingDoesNotRestartLayersRepeatedlyBehindAPolicer` failed before the fix. `TestTopLayerOfAnUndershootingEncoderReturnsAfterAPolicerIsLifted` checks that the backoff ends.
