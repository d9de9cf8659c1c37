# Every member received the waiting guests

**Found by** a review (a model).

**Symptom.** The page hid them, but their names were in each client's roster.

**Cause.** There was one view for all clients outside the audience.

**Fix.** Hosts have a view of their own, and the others get a `range`. A change of the host right sends a snapshot if guests have waited. A guest that an earlier release has listed stays listed, since clients would otherwise keep it for good. It costs one more encoding for each commit with a waiting guest.

**Tests.** `TestOnlyHostsReceiveWaitingGuests`, `TestViewsFollowTheHostRightAndAdmissions`, and the black-box checker's views.
