# Layers oscillated on a steady link

**Found by** an independent tester (a model).

**How it showed.** With 2% loss and a downlink just under the next layer, a tile switched 14 times a minute at 550 kbps and 16 times at 1,400.

**Cause.** Only an upgrade that lasted under 1.5 s counted as failed, and its backoff ended at 4 s.

**Fix.** A layer that the tile leaves within a minute, with no fall of the estimate, is marginal. It is tried again after 30 s, doubling to 4 minutes, or once the estimate has been a quarter higher for 1 s.

| Variant, in `sim` at 13 rates from 500 to 2,000 kbps | Most switches a minute | Most stall |
|---|---|---|
| Before | 16.3 | 3.6% |
| Within 30 s, backoff from 15 s | 3.2 | 0.85% |
| Backoff from 30 s | 3.3 | 0.79% |
| Within a minute, and the higher estimate must last 1 s | 2.6 | 0.66% |

**Cost.** At such a rate the tile spends more time on the lower layer.

**Still open.** After the other forwarder fixes, 1,400 and 1,500 kbps gave 2.8 and 3.1 switches a minute and 0.7% stall, against goals of 3 and 0.5%. In one run over half of that stall was the repair of loss on the uplink. `TestLinkJustUnderTheNextLayerRarelySwitchesOrStalls` is expected to fail.

**Tests.** `TestLayerDoesNotOscillateOnASteadyLinkAndFollowsItsRise`.
