# A tile that stopped just after a takeover waited 2.6 s for a keyframe

**Found by** the fault search, in extended seed 11383. Video resumed after 3.7 s, with no rejoin.

**Cause.** A brief fall of the estimate stopped a viewer's tiles. The cached chain would have rewound them, and the sender's only remaining request was the one that is reserved for the previous owner.

**Fix.** Within 2.5 s of a takeover, a tile that has waited 1 s for a keyframe may use that request. Requiring that the tile has had no keyframe yet was tried first, and did not pass the schedule.

**Cost.** A sender can get a fourth request in 3 s, if the previous owner sent one too. On 600 extended schedules, 3 had a sender with over three requests, both before and after.

**Test.** `stopped-tiles-wait-for-keyframe.yaml` in `internal/testbed/search/testdata`.
