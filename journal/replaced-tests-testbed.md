# Replaced tests: the testbed

No earlier test was replaced or deleted.

| New test | Change | Reason |
|---|---|---|
| `TestLoadEmulatesRegions` | Its limit of 215 ms on the delay of clients in the node's own region is gone. `TestOnlyMediaOfAnotherRegionIsDelayedAndLost` checks in virtual time that their added delay and loss are exactly 0. | With about 12 clusters on three cores, the generator fell behind and the limit failed in 4 of 20 runs. It measured the machine. |
| The same, before it landed | A minimum stall of 2% for remote clients became a minimum p95 delay of 400 ms. | Retransmissions repair most losses, so the stall was 1.2%. The delay needs both the distance and the loss. |
