# With an older gateway, requests were confirmed beside a cut-off owner

**Found by** an independent reviewer (a model). An owner and two members were silently cut off, and their gateway of commit 7f5a4ee was not. Mutes, removals and ends answered 200 in 8 of 24 rooms, and audio continued.

**Cause.** A client's own resume shows that it is on this side. The new owner inferred that from an unset `IsReattachment`, which such a gateway never sets.

**Fix.** Only `IsFirstAttachment` counts, so a missing field is no evidence. Until that gateway is upgraded, a member who resumes there with no media and no report of silence can cause a 503.

**Cost.** That 503.

**Test.** `TestReattachmentByAnOlderGatewayDoesNotConfirmARemoval`. One run of the reviewer's script had no false confirmation in 24 rooms.
