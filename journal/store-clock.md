# The store clock

Revocations and cancellations expired by the earliest clock of a node and its gateways. A process that started with a slow
clock kept them until it restarted, and a cluster whose clocks were all ahead deleted revocations for good.

Gateways now advance one stored counter every 10 s, by compare-and-swap. Nodes read it every 5 s.

| Choice | Rejected | Why |
|---|---|---|
| The counter starts at 0. | Start at the first gateway's wall time, which needs no conversion of old records. | One fast clock at the upgrade would expire every revocation. |
| A step is at most 12 s, and each lifetime is 12 s longer. | The time since the read, unbounded. | A gateway that paused after its read adds time from before a revocation (`TestStoreClock`). |
| An owner dates a record by its last read plus the time since that request. | Compare the counter in the room's transaction. | Every step would conflict with the rooms' writes. The model proves the bound safe. |
| An old record gets its whole lifetime again. | Subtract its age. | Only a wall clock knows the age. |
| The wait after the upgrade is the counter's first 10 minutes. | 10 minutes of the room's own clock, built first. | An idle room stores no progress, so a takeover extended the wait by 4 minutes in the test. |

Limits:

- The counter lags while no gateway reaches the store, so records last longer.
- A loss of the store sets it back. The records that nodes write back then last longer by the lost count. Continuing from a gateway's
  memory would be a jump past the records that were dated in between.
- An old revocation's lifetime is its expiry less its last issue time. For a token that was dated over a minute ahead and expires over 30 days ahead, that is
  shorter than the original by the token's error.
