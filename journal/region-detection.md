# A lost region, or one that is cut off

## Problem

From the other regions the two look the same. With the rules for zones, `isolate-peers` of a region made both sides take the other's rooms: a second zone of its own was proof enough for the cut-off side.

## Options

Figures are from `sim` of `region-loss.yaml` at a quarter of its size, with `eu` and with `us` as the target. The last row's runs have an earlier fault and fewer cameras.

| Option | Partition of 60 s | Loss of the region: audio gap p50 |
|---|---|---|
| The rules for zones | 36 and 31 rooms taken, 228 and 158 rejoins | 0.9 s |
| Only the side with the store takes over, on silence | Not built. It would move every healthy call of the region overseas, but those rooms would keep their joins and chat. | Probably the same |
| **A verdict from the owner's region, or the clients' report** | 0 and 1 rooms, 1 and 12 rejoins | 0.7 s with 30% of the rooms spanning regions, and 2.6 s with none |

One report releases every room of the region, so the members elsewhere speak for those whose gateway is lost too. Without such members the first report needs a new connection.
The 2.6 s were measured before the SDKs raced their redials, and include 1 s at the region's second gateway.

The far standby had waited two round trips for the near one. It no longer does if no node of that region has answered.
The longest gaps, 3.0 and 3.7 s, are probably those of members who had joined just before the loss and had not yet been offered the far standby.

## Claims

A cut-off owner cannot renew its key in the store, so a lookup would have claimed its room, and the scan would have adopted all of them. Both now wait while the whole region is silent.

I first let any report mark the region as lost, and nothing less allow a claim. In one partition a room had just moved, its foreign members lost their media, and their report then released five rooms.
So only a report within 3 s of the region's last reply counts for the region. A later one lets its own room be claimed, since a real loss with slow clients would otherwise drop the call.

## Real processes

`load` at 0.12 of the size, without video, on four cores of a busy machine. The loss of `eu` gave an audio gap of 776 ms at p99, with no needless takeover or violation.

No run of the partition was valid, because the generator fell behind for 2 s or more. Two runs on four cores had 13 and 1 needless takeovers. The one with logs had none during the partition, and one 5 s after it healed. The cause of that lag was not traced.
