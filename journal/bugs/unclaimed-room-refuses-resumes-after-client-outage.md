# After a failover without the store, an outage of the clients ended their call

**Found by** two independent testers (models), on real processes. Two of three zones failed, and the call failed over. Its clients then lost their network for 15 to 24 s.
Every resume was refused until the store returned, in 17 of 17 rooms.

**Cause.** [An earlier fix](resume-confirmed-beyond-partition.md) let such an owner serve only while some client sends it media. A client whose ICE agent has failed needs signalling to send any.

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

## Two hosts that fail some seconds apart

The second tester's script still lost 1 of 6 calls with that setting, for two further causes.

| Cause | Fix | Test |
|---|---|---|
| An owner from before the last failure needs media from a client that a silent standby can reach | It records the members that have stayed for 4.5 s of that silence. Their resume with a session counts for 10 s, and their media on any later session. | `TestCallContinuesAfterClientOutageAtAnOwnerWithoutStandbysAndStore` |
| A new owner that had sent its clients away by itself gave the room up when they went offline in the next 12 s | It does so only after a marked token has shown that a previous owner runs | `TestUnclaimedOwnerKeepsItsRoomThroughTwoClientOutages` |

A first attempt examined the member's session only at its resume. It passed in virtual time, and failed 3 of 3 runs on real processes. With both fixes 6 of 6 runs pass.

**Cost.** If the other side of a partition claims such a room without a replica, the old owner confirms resumes after an outage of any length, as it did after a short one.

**Open.** The owner refuses resumes if the room's clients send it no packets, as listeners without a speaker do behind a gateway of commit 7f5a4ee: 2 or 3 of 6 such rooms in the script.
It also does if their outage begins within 4.5 s of the hosts' failure. A superseded owner has the same inputs in both cases, so no fix was built. Both have an expected failure in that test file.

**Later.** That [outage](client-outage-at-failover.md) and the [change of sides](resume-confirmed-after-change-of-sides.md) are partly fixed.
