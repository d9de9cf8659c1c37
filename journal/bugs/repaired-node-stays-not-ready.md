# A node stayed not ready for a minute after the repair of its media port

**Found by** the fault search.

**How it showed.** The node had lost its rooms, and was replaced as a standby. Its fault then ended only by its timeout.

**Cause.** A node tests its path on the clients for which it stands by, and it had none.

**Fix.** Every 4 s it asks one peer for the probe that verifies a standby's successor. The fault ends when a client answers. Keeping the node as a standby [cost rooms their protection](faulty-node-loses-its-path-test.md),
and probes by every peer would restart ICE for up to twenty times as many clients.

**Cost.** Two clients of a healthy node restart ICE every 4 s, for at most the minute that the fault lasts without evidence. A partial loss still ends only by that timeout, since one answer does not refute it.

**Test.** `media-fault-without-test-clients.yaml` in the search's test data. 11 of 60 seeds failed before, and none does now.
