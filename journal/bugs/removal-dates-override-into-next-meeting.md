# A removal in an empty room carried blocks and demotions into the next meeting

**Found by** an independent tester (a model).

**Symptom.** After `end` and `remove`, the identity was still blocked with a new token.

**Cause.** The removal rewrote the override under the version of the next change, which was the next meeting's first join.

**Fix.** An override has the version at which it is staged.

**Tests.** `TestRemovalInAnEmptyRoomPassesNoDemotionToTheNextMeeting`.
