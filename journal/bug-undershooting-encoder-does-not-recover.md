# A Go sender whose encoder undershoots does not regain its top layer (open)

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** An encoder uses only a share of its target bitrate, as with a simple picture, and its 8 Mbps uplink falls to 400 kbps once, for 4 s.
75 s later, 6 of 6 viewers lacked the top layer at a share of 20 or 30%, 1 of 3 at 40%, and 0 of 3 at 60%. Without the fall, 0 of 12 did. Browsers were not tried.

**Cause,** from reading the code. As with [small layers](bug-small-layers-do-not-recover.md), the node's estimate rises only to four times what arrives.
`getSmallLayerPadding` compares the node's budget with the declared `MaxBitrate`, and not with the sent bitrate, so it pads nothing.

**Fix.** None was tried, for lack of time. Removing the condition `used < budgeted` may suffice.

**Test.** `TestTopLayerOfAnUndershootingEncoderReturnsAfterACollapse` is the expected failure. It passes with a share of 60%, and without the fall.
