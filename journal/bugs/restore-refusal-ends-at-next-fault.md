# A resume that a restore had refused passed after a further fault

**Found by** a review (a model) of the first fix, with the black-box check.

**Symptom.** A loss of the store within 30 s of a restore let the backup's members resume: 253 violations in one run. After a pause of the owner, 12 got a provisional `joined`.

**Cause.** Only the generation's record knew of the restore, and the next loss replaced it. A further section checked no generation, and its answer gives a provisional `joined` while the room's writer is silent.

**Fix.** A member that a restore has brought back is marked in its replicated state until a resume is accepted. Sections make the same check.

**Tests.** `TestResumeThatARestoreRefusesStaysRefusedAfterAFault`, `TestSectionServesNoResumeThatARestoreRefuses`.

**Limit.** The mark is not stored. It is lost if the room's owner and both standbys restart after that second loss, within the same 30 s.
