# A Go sender whose encoder undershoots did not regain its top layer (open beside a screen)

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** An encoder uses only a share of its target bitrate, as with a simple picture, and its 8 Mbps uplink falls to 400 kbps once, for 4 s.
75 s later, 6 of 6 viewers lacked the top layer at a share of 20 or 30%, 1 of 3 at 40%, and 0 of 3 at 60%. Without the fall, 0 of 12 did. Browsers were not tried.
A sweep showed the same for a screen beside a camera, which gets no trials from the node.

**Cause.** As with [small layers](small-layers-do-not-recover.md), the node's estimate rises only to four times what arrives.
`getSmallLayerPadding` compared the node's budget with the declared `MaxBitrate`, and not with the sent bitrate, so it padded nothing. It also ignored the screen.

**Fix.** The sender pads up to the node's budget for the active layers of both sources, whatever their `MaxBitrate`. An encoder that uses its target leaves nothing to pad.
Beside a screen it pads to at least half of the whole budget.

| Virtual time: viewers with the top layer a minute after the start, shares of 10 to 60% | Camera | Camera beside a screen | Screen beside a camera |
|---|---|---|---|
| Padding whatever the `MaxBitrate` | Nearly all | Almost none at 10% | Almost none at 10% |
| Padding for both sources | The same | All | Few if the camera's tile is small |
| Also half of the budget | The same | All | All |

In the tester's script, 0 of 12 viewers now lack the top layer; it returns after 16 to 23 s. On steady links of 250 kbps to 2.5 Mbps, a camera's stall and key pictures did not change.

**Cost.** On an uplink that stays weak, the padding averages up to about 60 kbps for a camera, and is estimated at up to 130 kbps beside a screen.

**Partly undone.** That padding [restarted layers behind a policer](padding-restarts-layers-behind-a-policer.md). A camera alone now pads with a backoff. Beside a screen no backoff sufficed, so the bug is open there.

**Tests.** `TestTopLayerOfAnUndershootingEncoderReturnsAfterACollapse` failed before the fix. `TestUpperLayerOfAnUndershootingScreenBesideACameraReturnsAfterACollapse` is the expected failure.
