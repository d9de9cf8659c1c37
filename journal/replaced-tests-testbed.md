# Replaced tests: the testbed

No earlier test was replaced or deleted.

| New test | Change | Reason |
|---|---|---|
| `TestLoadEmulatesRegions` | Its limit of 215 ms on the delay of clients in the node's own region is gone. `TestOnlyMediaOfAnotherRegionIsDelayedAndLost` checks in virtual time that their added delay and loss are exactly 0. | With about 12 clusters on three cores, the generator fell behind and the limit failed in 4 of 20 runs. It measured the machine. |
| The same | Its minimum p95 delay for remote clients is 220 ms, which the distance guarantees, and not 400 ms. The same virtual-time test checks the exact delay and the share of lost packets. | The 400 ms assumed that over 5% of frames wait for a retransmission. Parity repairs a random part of the losses, and 1 of 20 runs measured 395 ms. An earlier guess, a stall of at least 2%, never landed. |

`TestLoadEmulatesGrayFailures/packet-loss` required an audio loss of 15% under a packet loss of 80%, and failed once with 9.8%. The fault had worked: video stalled for 70% of the time.
The test was wrong, because the audio loss after redundancy and resends measures the product's repair and not the fault. It now requires a video stall of 15% and a quality under 15%.
A model that did not write the change agreed that the old assertion was wrong, and found that a much smaller share of loss might pass the new one. Its quality limit is adopted. Its stall limit of 50% is not, since 20 runs gave 35 to 83%. `TestPacketLossDropsItsShareOfWhatItsNodeSends` now counts the dropped packets.
