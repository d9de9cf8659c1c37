# One join let a repeated end be confirmed while the call continued

**Found by** an independent reviewer (a model). A partition cut off an owner, a gateway and two members, and an end answered 503. After any join, the repeated end answered 200, and so did the removal of a hidden member who had joined from a second device. Both still received audio.

**Cause.** The [exemption for later meetings](../confirmation-evidence.md#later-meetings) skipped every recorded member once the roster had changed after an unconfirmed end. A caller that repeats its request cannot know of that join.

**Fix.** The exemption is removed. Keeping it only for ends was rejected, since the owner cannot tell a repetition from a later meeting's end.

**Cost.** After a crash that looks like a partition, the ends of later meetings in that room take effect but answer 503 again, for up to 24 hours. Requests on other identities are confirmed.

**Test.** `TestJoinAfterAnUnconfirmedEndDoesNotConfirmItsRepetition` replaces `TestMeetingAfterAnUnconfirmedEndIsConfirmed`, which required the exemption. It has the same cases and a live partition, and all six failed before. The reviewer's script now gets 503 for both requests.
