# The false alarms of the black-box check

| False alarm | Correction | What still fails |
|---|---|---|
| A 404 after a loss of the store counted as an empty roster at the last known version. A later read of the unseen leave, or a join during the request, then contradicted it. | It means that the room was empty at the version known at the request's start, or at a later one. It no longer replaces that version's roster. | Each member of that version needs a cause to leave: `TestRoomIsNotFoundOnlyIfItsMembersHadACauseToLeave` |
| What the probe of an overtaken attempt received provisionally counted as its session's second delivery. | Such a connection changes no state of its session. | Its messages' integrity, enforcement and the order of attempts. It cannot stand in for a lost delivery or excuse one: `TestDeliveryToAStaleAttemptIsNeitherARepetitionNorADelivery` |
| The workload waited for an admission although the host's session had ended, as after a restore. | The guest leaves then. | A guest of a present host that is not admitted within 100 s |

With these, seed 8001 (14 faults, on four nodes) and seed 8002 (every fault, sections of 3) had no violation, on three cores.
