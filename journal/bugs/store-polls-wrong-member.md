# The store stayed down after a host name had briefly resolved to another member

**Found by** an independent tester (a model), on real processes. Commit 7f5a4ee has it too.

**Symptom.** `store.endpoints` had host names. All members restarted, one with the earlier IP address of another, and the names followed 5 s later. No member became ready in 200 s, in 4 of 4 runs.

**Cause.** A member kept its connection to the wrong peer alive and sent every poll over it, so it never resolved the name again.

**Fix.** A reply with another address or other endpoints closes its connection. The connections to the other peers stay open, because a handshake between distant zones can outlast a poll.

**Cost.** One TLS handshake for each poll of a misconfigured peer.

**Test.** `TestPollResolvesAHostNameAgainAfterItReachedAnotherMember`. The tester's script passes too.
