> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# Measuring a tile that has two streams

## Problem

A 90p fallback stream, or a pause that is declared early, lowers stall whether or not the viewer gains. A prototype that declared tiles paused in advance went from 7.2% to 5.3% with the same freezes.

## Which frames count

| Option | Verdict |
|---|---|
| The recorder merges the two streams by its own rule | No. It would measure a client that does not exist. |
| Every metric counts only the frames that the SDK shows | Built first. It also charges frames that are decodable in time but miss their playout time, which earlier versions were never charged, so the headline would not compare. |
| Stall and the failover gap count decodable frames. Quality and the shares count shown ones. Stall of shown frames is reported beside. | Chosen. The gap has [since](test-review.md) needed a shown frame. |

The earlier recorder skipped a frame that was older than the tile's latest, so it could not see a picture that jumps backwards. The client now reports what it shows, and an older frame breaks promise 2.

## Readings of the definitions

- A freeze is a gap that follows a picture. The wait for a subscription's first picture is not one. Each still picture in a paused tile starts a new one.
- The paused share counts all time in which the client was told of a pause, even if the tile was owed or still played.
- After a pause, a tile has no picture until its next on-time frame. Otherwise a resumption at the fallback would count as two changes.
- The dominant speaker is the one that the node announced, since that is the tile that an application highlights.
