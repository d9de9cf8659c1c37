# After a failover without the store, an outage of the clients ended their call

**Found by** two independent testers (models), on real processes. Two of three zones failed, and the call failed over. Its clients then lost their network for 15 to 24 s.
Every resume was refused until the store returned, in 17 of 17 rooms.

**Cause.** [An earlier fix](bug-resume-confirmed-beyond-partition.md) let such an owner serve only while some client sends it media. A client whose ICE agent has failed needs signalling to send any.

**Fix.** A client that attaches with a session of this owner shows that no previous owner has taken the call back. That replaces the media as the proof, until the owner sends its clients away or sees a later owner's session.

**Cost.** It reopens a part of the earlier bug. A sweep in virtual time had 84 partitions with an acknowledged leave, in most of which a client changes from the new owner's side to the previous owner's.

| Proof | Resumes confirmed after the leave | The call survives the outage |
|---|---|---|
| Media only | 0 | No |
| None | 60 | Yes |
| Media or a resumed session | 33 | Yes |

A client that changes sides gives the new owner the same inputs as a reloaded page: a closed connection, no media, and a resume without a session. A proof that expires after 10 s
also passed the first tester's script, but it refuses such a page and the members without media until the store returns. `TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSides` is an expected failure.

**Tests.** `unclaimed_room_outage_test.go` in `internal/sfu/control`, whose six passing cases failed before. Both testers' scripts pass with their default settings.
