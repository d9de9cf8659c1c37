# A recording had earlier pictures, and members without a notice

**Found by** a review (a model).

**Symptom.** An idle screen's file began with every picture since its last keyframe. A member whose signalling was down was recorded without seeing the notice.

**Cause.** The node replays its cache for an idle screen, and nothing acknowledged the recorder's entry.

**Fix.** The recorder's tiles refuse a cache that has earlier pictures, and it discards a member's media until the owner reports that client's acknowledgement. Without a decoder, the last picture cannot be written alone, and hidden frames would still be in the file. So such a screen is a gap until it changes or answers a keyframe request.

**Tests.** `TestTileWithoutHistoryGetsNoEarlierPictureOfAnIdleScreen` in `internal/media/forwarder`, `TestRecorderLearnsWhoHasTheNotice` in `internal/sfu/moderation`, and `TestMediaIsAGapUntilTheNoticeHasArrived` in `internal/recording`.
