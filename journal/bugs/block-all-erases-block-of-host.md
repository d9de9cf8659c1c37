# After block-all, a reload ended a host's own block

**Found by** an independent tester (a model).

**Symptom.** A blocked host joined again with its microphone on.

**Cause.** Any later change of the meeting's blocks replaced an identity's own, although `block-all` exempts hosts.

**Fix.** The meeting stores its latest `unblock-all`, and only that ends such a block. A meeting stored by an earlier release during a `block-all` lacks that version, and errs toward blocking.

**Tests.** `TestOnlyAnUnblockEndsAHostsOwnBlock`.
