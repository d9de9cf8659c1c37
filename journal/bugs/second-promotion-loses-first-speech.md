# A recording lost the first speech of a viewer who was promoted again

**Found by** an independent tester (a model), on processes.

**How it showed.** Up to 0.9 s after a second promotion were discarded and listed as `no-notice`, although the member had acknowledged the recording.

**Cause.** The recorder takes each member that enters its roster for unnotified, if that member joined before it. The owner sent a status at once only after a member's first acknowledgement, so the recorder waited for the next tick.

**Fix.** Every acknowledgement of a listed member that joined before the recorder causes a status. They still share one message for each 10 ms.

**Test.** `TestRecorderLearnsAtOnceThatAMemberWhoIsPromotedAgainHasTheNotice` in `internal/sfu/moderation`.
