# One worker shed video while others were idle

**Found by** the author, as a known limit of the first release.

**How it showed.** A session stays on its worker. If calls ended or grew unevenly, one worker shed video until new rooms evened that out. The node's capacity is the workers' mean, so nothing moved.

**Fix.** If one worker has been saturated for 5 s while the mean is under 75%, its largest room moves to its near standby, if that has the capacity. The next follows after 3 s. It is an optional move, with the usual cooldown and budget.
A room with over half of the worker's sessions stays, since it would saturate the next worker too.

Moving a session between workers was not built. It needs a second handover of keys, sequence numbers and estimates, for a gap that a move between nodes already keeps under a round trip.

**Cost.** A moved room's clients get a takeover and an ICE restart. A cluster of one node is not helped.

**Test.** `TestRoomsLeaveASaturatedWorkerBesideAnIdleOne`. It was not run on real processes.
