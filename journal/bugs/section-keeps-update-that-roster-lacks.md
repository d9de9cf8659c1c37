# A section forwarded a member that the roster showed as muted

**Found by** an independent tester (a model).

**Symptom.** A client sent one `update` directly after `resume`, with a high `requestVersions`. No later mute silenced it.

**Cause.** The gateway repeated that update to the section only. The section believed its versions for good.

**Fix.** The gateway repeats it to the writer too. At a section, an update overrides only the mutes known on its arrival.

**Tests.** `TestMuteSilencesAnUpdateThatOnlyTheSectionHas`.
