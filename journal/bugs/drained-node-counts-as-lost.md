# A drained node was listed as down, or not at all

**Found by** independent testers (models). After one pause of a second, a drained node stayed "down" and raised `LostNodeNotRetired`. A gateway that started after the drain omitted it, and answered 404 to a repeated `drain`. The command also printed "Done." when the drain had only begun.

**Cause.** The gateway dropped its link to an inactive node at the first late reply and never dialled again. Its list held only the nodes that it had seen active.

**Fix.** The gateway knows every node that is not retired, and dials the inactive ones every 20 s and before each list. The command says that the drain has started.

**Test.** `TestDrainedNodeIsKnownToRun`.
