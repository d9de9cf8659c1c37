# A repeated mute-all muted later speakers

**Found by** an independent tester (a model).

**Symptom.** An SDK's repetition muted a member who had unmuted after the first effect. A demoted host could do so at will.

**Cause.** A repetition visited the members again, and spared only those with a mute version. A repeated removal likewise ended a later promotion.

**Fix.** A repetition of a mute, mute-all or removal only awaits the stored change.

**Tests.** `TestRepeatedMuteAllSparesALaterSpeaker`, `TestRepeatedRemovalKeepsALaterPromotion`.
