# Splitting the forwarder

## Problem

`media/forwarder` had 11,300 lines, and every type reached `Room` and `Participant`. Several people were about to tune it at once.

## Options

| Option | Verdict |
|---|---|
| Take a0b6490's split | Its code predates main's fixes, and its `ingest` and `egress` had 4,251 and 4,757 lines. Only its idea of a track's `Audience` was kept. |
| `ingest` and `egress` alone | `egress` came to about 4,950 lines, and `ingest` needed the downlink for its feedback and round trip. |
| Shared layers below both | Chosen: `connection` (a session's state), `transmit` (its link), `frames`, `capture`, `shedding` and `sizelimit`. `egress/audio` and `egress/backoff` left `egress` with 3,900 lines. |
| Tiles apart from the send path | Not built. They call each other in both directions, and most of a tile's fields would be exported. |

The back-references were first removed within the one package. A script on `go/types` then listed each reference that pointed upwards, and exported only the names that another package uses.

## Evidence

`steadycall sim --seed 7` gave identical JSON reports before and after for `smoke`, `faults`, `difficult-links`, `all-hands`, `peak`, `overload`, `gray-failures` and `churn`, at reduced scales and durations.

One trap: a retransmission's CSRC cannot come from the slot's tile, which may have changed without a new generation. The frame names its source instead.

The forwarder has no benchmark of its own. `steadycall load scenarios/node-cost.yaml --seed 4601 --duration 30s`, four times each in turn on an idle machine of 32 cores, gave 385 to 438 participants a core before (median 421), and 377 to 446 after (median 426). Four of the forwarder's tests allocated 10,805 objects in it before, and 10,835 after.
